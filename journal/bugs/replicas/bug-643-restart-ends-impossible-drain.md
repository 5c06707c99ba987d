# Bug 643: A restart ends a drain that has no target

**Found by** a model tester.

**Symptom.** Draining workers whose replicas fitted nowhere were restarted. They became `DRAINED` without a copy, and one more failure lost the result.

**Cause.** A repair drops a silent holder from the manifest, and never listed a draining one again.

**Fix.** While a block lacks replicas, a repair has a draining holder fsync its file and lists it. If that fails, the drain waits. A drain now also waits for the repair of a result that lacks its third replica, not only its second.
That shifted the timing of `DegradedRepairTest`, and exposed a drain that never ended: no repair was due when a degraded worker ceased to count. One is now due while a result lists a draining holder that it does not need.

**Tests.** `ResultSpaceTest.restartDoesNotEndADrainWithoutATarget` fails without the fix. Both variants of the script pass.
