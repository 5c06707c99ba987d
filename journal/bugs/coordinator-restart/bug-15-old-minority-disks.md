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

**Limits.** Workers now also show lost entries without a submission ([bug 112](../catalog-identity/bug-112-rerun-on-older-copy.md)), and the omission is durable
([bug 114](bug-114-paused-fifth-coordinator.md)). What remains is a commit that no running worker has stored. The four cannot detect it.
Take two executions with the same disks on the four and on the workers. In the first, those disks are current, and the fifth machine is
dead. In the second, the fifth and two others committed an entry, and those two then returned to their earlier disks. The four receive the
same bytes in both. The documented restart with four requires them to proceed in the first, so they proceed in the second. Only waiting for
all five excludes this, and then one dead machine would stop the cluster after a power loss. The fifth keeps the entry in its archived log.

**The fifth's return.** At first it rejoined silently in that case: on real processes without workers, all five were `UP` and the job was unknown.
It now compares its log with the latest entry that the four had, and its disk probe stores the last entry that it applied. An applied entry
that they lacked stops the cluster. Any other later entry only makes it `DEGRADED`, because a leader that loses power between its own fsync
and those of its followers leaves the same disks, and that restart must not stall. The same run now stops with the remedy, and a recovery from
the archive restores the job. Both cases of `DiskLossTest.reportsTheLostCommitsOfTheFifthMemberUntilItsArchiveIsDeleted` failed without the marker file.

**Tests.** `CatalogHistoryTest.deletesAJobThatARollbackLostOnlyAfterARecovery` and
`DiskLossTest.preservesTheLogOfALateMemberWithTheOnlyCopyOfCommittedEntries`. Both cases of the first fail if skipped ids are ignored, and all three of the second if omissions are not recorded.

**Scripts.** `old_minority_disks_rollback` exits with 2, because it waits for all five coordinators to be `UP`, and the fifth now reports the
loss as `DEGRADED`. A copy that waits 15 s instead exits with 0: the job is unknown, and its files remain on all three workers.

**Cost.** A late coordinator copies the whole catalog again, and leaves a directory behind. Snapshots that lack jobs whose blocks
the workers store now need `cluster recover`.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
