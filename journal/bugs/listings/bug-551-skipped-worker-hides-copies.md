# Bug 551: One late worker hides its machine's copies, or repeats the load

**Found by** a model tester, and on 2,000 real workers.

**Symptom.** If the worker that checksummed its machine's copy died, the job forgot that copy and was refused after the loss of the other. If a successor found a part only on a worker that its predecessor had skipped, it repeated every load task.

**Cause.** `CopyComparison` bound each checksum to one worker. `ListingFingerprint.matchesListing` required a common holder of every part.

**Fix.** Any worker that sees the same files may run a checksum, and all of them count as skipped if none does. `LoadPlan.deriveWorkKeys` gives new keys only to the tasks of the parts without a common holder.

**Tests.** `SourceScenarioTest.letsAnyWorkerChecksumTheCopyOfItsMachine` and `ListingFailoverTest.keepsTheOtherLoadTasksWhenOnlyASkippedWorkerStillHasAPart`. `skipped_sibling_hides_copy` exits with 0.
`relisting_repeats_load` skips a holder by a count alone, which bug 505 has ended, so its set-up fails. In a copy with `--worker-parts copies` and the holder paused before the listing, the other machines ran 25 load tasks, where 24 are needed.

**Cost.** None.
