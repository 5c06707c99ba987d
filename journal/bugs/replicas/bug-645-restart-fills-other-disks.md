# Bug 645: A short restart fills the other disks for good

**Found by** a model tester.

**Symptom.** One of four workers was stopped for 10 s. It ended up empty and the others full, and later jobs were refused.

**Cause.** The repair copied its replicas at once, and on its return deleted its own files as the surplus.

**Fix.** A surplus replica is deleted on the fullest disk, in steps of 5% so that similar disks keep the listed holders.
The repair still ignores the reservations of running jobs. Deferring it was rejected, because a cluster that is always reserved would never restore a third replica.

**Tests.** `ResultSpaceTest.returningWorkerKeepsItsShareOfTheResults` fails without the fix. The script passes.
