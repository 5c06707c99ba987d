# Bug 188: Transient read errors report an intact result as lost

**Found by** the fault campaign, with `--s3-output --faults LOST_REPLIES,KILL,DEAD_DISK,TRANSIENT_IO_ERRORS` and seeds 4 and 10.

**Symptom.** After one read error on each holder, a job at once showed `RESULT_LOST` with "absent or corrupt; submit the job again", and its download failed. The files were kept, and in seed 10 the reason disappeared within 2 s.

**Cause.** A worker's listing omitted the files that it would read again, so the leader could not tell them from deleted ones.

**Fix.** `BlockList` has `unreadableIds`. A repair that finds no replica waits 30 s for such holders, as for silent ones. After a failed verification it lists the holder again,
so a corrupt result is still reported at once. Seed 10 failed after this first part: an export's driver had removed every holder from the manifest. A repair of a block without holders now asks every worker that is up.

**Failed attempt.** Treating every failed verification as a read error delayed `cluster check` and lost its count of damaged replicas.

**Cost.** A result whose files are all unreadable or deleted under running workers is reported as lost 30 s later.

**Tests.** `ResultRepairTest.reportsNoLossAfterOneReadErrorOnEveryHolder` and `ExportLifeCycleTest.reportsNoLossIfTheDriverHasDroppedEveryHolderAfterReadErrors` failed without the fix.
Seed 4 passed after the first part, and seeds 10 to 23 after the second, as did seeds 100 to 121 with all kinds of fault.
