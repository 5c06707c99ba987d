# Bug 69: intact results are reported as lost after a recovery

**Found by** the model testers of the durability and operations areas.

**Symptom.** After a recovery from an older log, `cluster check` reported intact results as lost, and they got no repair. After a
restore, it briefly did the same for results that had moved since the backup.

**Cause.** The running workers' fences were above the recovered epoch, and each repair gained only one. In the second case, a repair
asked only the holders that the manifest named.

**Fix.** Epochs skip ahead by the job's age, as [bug 24](bug-24-rollback-reuses-ids.md) describes. The second case has no fix or test
of its own, and why its script now passes was not established.

**Test.** `CatalogRollbackTest.repairsWithAnEpochAboveTheFencesOfLostRepairs`.

**Scripts.** `recovery_stale_fence`, `recovery_stale_epochs` and `restore_after_drain` each exited with 0 in one run.

**Cost.** None beyond that of bug 24.
