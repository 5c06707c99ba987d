# Bug 1191: A batch of 3 jobs reports 4 during `--retry-failed`

**Found by** a model tester, which saw it nine times in `GET /v1/batches`.

**Symptom.** While a replacement loaded, `job_count` was one too high. The progress could be 0 although two of the three jobs had succeeded.

**Cause.** A job with a result keeps its request id until its replacement is accepted, and the totals counted both. Without an estimate of the end, the progress of a batch with a new job was 0.

**Fix.** A pending replacement counts instead of the job that it replaces. After a new job, the progress continues from the share of the jobs that had ended before its submission.

**Tests.** `BatchStatusTest.countsAPendingReplacementInsteadOfTheJobThatItReplaces` and `countsTheJobsThatHadEndedBeforeARetryAsProgress`.
