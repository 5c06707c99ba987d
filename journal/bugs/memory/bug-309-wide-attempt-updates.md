# Bug 309: attempt updates of wide inputs exhaust the heap

**Found by** a model tester of the readers.

**Symptom.** With 16 to 32 k-means jobs on Parquet parts with 4,096 names of 180 bytes, a worker with 256 MiB and 4 cores ended with `OutOfMemoryError` in some runs.

**Cause.** A driver started all of a worker's load attempts in one `UpdateAttempts`, and each attempt repeats the column names. The worker decodes them all before its column budget rejects any.
A heap dump had 18 MB in five message buffers, and 11 `LoadInput` records beside 10 MB of names, but only one Parquet footer.

**Fix.** An update starts no further attempt once the `ColumnHeap` estimates of its attempts reach 4 MiB. The next update follows its reply.

**Failed attempt.** A limit on the inspections that retain a wide footer. The heap dump is from that build, so it was dropped.

**Cost.** The attempts of the widest inputs take one round trip each to start. Narrow inputs have an estimate of 0.

**Test.** `ColumnQueueTest.batchesOnlyTheLoadAttemptsOfNarrowInputs` failed without the fix, with 16 attempts in 2 updates.

**Script.** It exits with 0, and three runs of a copy with 16 or 32 jobs succeeded. That is weak evidence: without the fix, only one of three completed runs crashed here.
