# Bug 69: intact results are reported as lost after a recovery

**Found by** the model testers of the durability and operations areas.

**Symptom.** After a recovery from an older log, `cluster check` reported intact results as lost, and they got no repair. After a
restore, it briefly did the same for results that had moved since the backup.

**Cause.** The running workers' fences were above the recovered epoch, and each repair gained only one. In the second case, a repair
asked only the holders that the manifest named.

**Fix.** Epochs skip ahead by the job's age, as [bug 24](../catalog-identity/bug-24-rollback-reuses-ids.md) describes. In the second case, the repair keeps its lease while
a block is missing, and the leader ignored heartbeats about a leased job. It now asks every worker that reports files of it. If all of the
manifest's holders answer without the block, `RESULT_LOST` still shows until the next heartbeats.

**Test.** `CatalogRollbackTest.repairsWithAnEpochAboveTheFencesOfLostRepairs`, which gets epoch 2 against a fence of 31 if epochs do not skip, and
`ResultRepairTest.findsAReplicaOutsideTheManifestBeforeReportingALoss`, which failed before its fix.

**Scripts.** `recovery_stale_fence`, `recovery_stale_epochs` and `restore_after_drain` each exited with 0 in one run after the first fix, but
`restore_after_drain` failed in a later one. All three exit with 0 after the second fix.

**Cost.** None beyond that of bug 24.
