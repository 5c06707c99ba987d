# Bug 69: intact results are reported as lost after a recovery

**Found by** the model testers of the durability and operations areas.

**Symptom.** After a recovery from an older log, `cluster check` reported intact results as lost, and they got no repair. After a
restore, it briefly did the same for results that had moved since the backup.

**Cause.** The running workers' fences were above the recovered epoch, and each repair gained only one. In the second case, a repair
asked only the holders that the manifest named.

**Fix.** Epochs skip ahead by the job's age, as [bug 24](../catalog-identity/bug-24-rollback-reuses-ids.md) describes. In the second case, the repair keeps its lease while
a block is missing, and the leader ignored heartbeats about a leased job. It now asks every worker that reports files of it.

That left a race, which a model tester hit in 4 of 18 restores: if the manifest's holders were removed, or all answered without the block, the repair had no
holder to wait for and reported the loss before those heartbeats. In that case `ResultRepair` now lists the replicas of every worker that is up, within the same repair.
A result of an earlier release whose blocks have no checksums yet is searched on all workers only after its loss is reported.

**Test.** `CatalogRollbackTest.repairsWithAnEpochAboveTheFencesOfLostRepairs`, which gets epoch 2 against a fence of 31 if epochs do not skip, and
`ResultRepairTest.findsAReplicaOutsideTheManifestBeforeReportingALoss`, which failed before its fix. So did the two tests
`ResultRepairTest.findsAReplicaOutsideTheManifestIf...` of the race.

**Scripts.** `recovery_stale_fence`, `recovery_stale_epochs` and `restore_after_drain` each exited with 0 in one run after the first fix, but
`restore_after_drain` failed in a later one. All three exit with 0 after the second fix.

**Cost.** That of bug 24, and one listing per worker in a repair that finds neither a replica nor a silent holder of a block.
A worker that hangs meanwhile delays the report of the loss by the timeout of that listing.
