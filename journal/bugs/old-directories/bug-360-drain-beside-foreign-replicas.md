# Bug 360: a drain copies a block on which two foreign holders agree

**Found by** a model tester, in the check of the fix of bug 229.

**Symptom.** Two of three holders began the upgrade on directories of another catalog. The drain of the third and the next `cluster check` exited with 0, and all downloads had foreign rows. The tester's control had no completed run.

**Cause.** `ResultRepair.requiresVerification` skips a draining holder once it has two checksums.

**Left at the time.** No fix was tried. Deleting that condition should fix it, at the cost of reading every replica of a draining worker.

**Tests.** `ResultRepairTest.drainWaitsIfBothRemainingReplicasDiffer` was expected to fail.

**Closed.** [Block checksums](../../block-checksums.md) replaced the comparison of replicas (`ResultRepairTest.drainCopiesTheOnlyReplicaThatIsNotForeign`).
