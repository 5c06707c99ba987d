# An interrupted repair counts a replica that was never fsynced

**Found by** a model tester, by reading. It was reproduced in the simulation only.

**Symptom.** A holder of a result lost its file and got a new copy. It restarted before the fsync, and the leader changed. The catalog then had three replicas, of which one was never fsynced.
The kernel's writeback limits the time in which a power loss takes that replica.

**Cause.** `ResultRepair.wasDurable` took any file of a holder in the manifest for the one that had been fsynced.

**Fix.** A repair first asks each listed, healthy holder to fsync a file that its listing does not report as durable. After a failure the holder stays listed, as before, and gets no further such request in that repair.

**Tests.** `InterruptedRepairTest` fails without the fix if the leader changes. The fake workers of `FakeBlockStore` and `LargeResultTest` now list their files as durable.

**Cost.** After a worker's restart, one request and one fsync for each of its result blocks. Their time was not measured. A healthy job is unaffected.
