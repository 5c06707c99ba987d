# Bug 62: An accepted job fails for room that it does not need

**Found by** the model testers of the answers and leads areas.

**Symptom.** A job near its cap failed with `INPUT_LOST` although its source was unchanged. With one of three disks full, a job failed with `INSUFFICIENT_DISK`.

**Cause.** A reload stored its whole load task beside the surviving blocks. The shortage that followed deleted the reload and disabled all further ones. Commits required a third replica on any healthy machine, but only two are reserved.

**Fix.** A reload digests all records and stores only those of the lost blocks. A shortage deletes a reload only if its accepted blocks are back. After 10 s without capacity, `Replicator` requires two replicas. That ends the wait, so third replicas are tried again, and after publication the leader repairs the result.

**Cost.** While the third disk is full, each commit that asks for three replicas can wait 10 s.

**Tests.** `StorageShortageTest.reloadsLostInputAtTheCap` and `publishesTwoReplicasWhileTheThirdDiskIsFull` failed without the fix. `TaskOutputWriterTest.digestsSkippedRangesWithoutStoringThem` covers the writer. Both scripts exit with 0.

Publishing two replicas broke a guarantee. Since [bug 258](bug-258-third-replica-space.md), such a job is refused.
