# Bug 15: old disks on 2 of 5 coordinators undo a commit

**Found by** the model tester of the durability area.

**Symptom.** A job succeeded while two coordinators were down. In a whole-cluster restart, two others returned from snapshots and the
fifth started late. The job was unknown, and the workers deleted its result, without any error.

**Cause.** Four of five coordinators start after 10 s, and cannot know that the fifth has more. Their leader then overwrote its log.
The workers' check could not fire, because the restart had already raised the last job id above the lost one.

**Fix.** The catalog records the id ranges that it skips, and never calls such an id deleted. A worker that stores one is rejected, at
registration or in a heartbeat, and the cluster stops with the remedy. The four coordinators also report whom they omitted. That
member moves its log to `raft.superseded-TIME` before Ratis opens it, and joins with an empty one. A recovery from that directory brings
the commits back. Waiting for all five would avoid the stop, but would give up the documented restart with one machine dead.

**Limits.** If the lost entries contain no submission, no worker shows the loss: the affected jobs resume from their earlier state, as
after disk snapshots. The omission is kept in memory, so it is forgotten if all five restart together before the late one has rejoined.

**Tests.** `CatalogHistoryTest.deletesAJobThatARollbackLostOnlyAfterARecovery` and
`DiskLossTest.preservesTheLogOfALateMemberWithTheOnlyCopyOfCommittedEntries`.

**Scripts.** `old_minority_disks_rollback` exits with 0: the job is unknown, and its files remain.

**Cost.** A late coordinator copies the whole catalog again, and leaves a directory behind. Snapshots that lack jobs whose blocks
the workers store now need `cluster recover`.
