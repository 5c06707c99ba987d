# Bug 75: a cancelled batch continues

**Found by** model testers of the histories (H12) and of the clients (15).

**Symptom.** `cancel --request-id` exited with 0, and a paused or downloading client then submitted the jobs after its first 128.

**Cause.** The cluster recorded only the cancellation of the jobs that existed.

**Fix.** Each `batch` command declares a random run id and repeats it in its submissions. One log record cancels the batch's jobs and its known runs. The catalog creates no job for a cancelled run, and the client reports that job as `CANCELLED`. A new command has a new run id, so a rerun works with or without `--retry-failed`.

Creating the remaining jobs as `CANCELLED` was rejected, because a rerun beside the old client would attach to them.

**Cost.** That of [bug 70](bug-70-batch-totals.md). Only the latest 32 runs of a batch are known, and a client that declares no run is stopped only as before.

**Tests.** `JobRemovalTest.cancelledBatchSubmitsNoFurtherJobs` was an expected failure; its mock cluster now has the two new requests. `BatchStatusTest` and `WebPageIT` cover the real catalog; the former fails if the catalog admits a job of a cancelled run. Both scripts exit with 0.
