# Bug 171: A hung S3 server blocks other jobs

**Found by** a model tester who checked client histories under faults.

**Symptom.** With MinIO paused and 39 jobs checking their S3 output, a job of priority 10 without S3 waited for "a free core" for over a minute.

**Cause.** An S3 call blocks its task for over 60 s, and such tasks could take all 3 x cores + 2 threads of a worker.

**Fix.** The tasks that use S3 get at most 2 x cores + 1 threads, and do not count as long tasks while they are blocked. The queue skips further ones, so other tasks have a thread for each core.
Abandoning a call after 5 s, as for a hung mount, was rejected: a healthy server can take longer to complete an upload.

A load from Parquet also holds 64 MiB of task memory, in one attempt after another. Once a read has exhausted its retries with a timeout, `S3Outages` therefore rejects the bucket's objects
with `INPUT_UNRESPONSIVE`, until a probe that holds no task memory gets a response.

**Tests.** `TaskServiceTest.startsAnAttemptWhileS3AttemptsAreBlocked` timed out without the fix. The tester's script exits with 0, and its job takes 4.5 s.
`S3OutageTest` failed without the fix. In an adapted script that pauses MinIO during a Parquet load, the second local job timed out after 30 s before, and now takes 0.2 s. The S3 job was accepted after the pause.

**Remaining delay.** The attempts that run when the server hangs keep their memory for their retries, so the first local job of that script still took 62 s.

**Cost.** Fewer short S3 tasks run at once, which was not measured.
