# Bug 1029: A listing on S3 counts no progress

**Found by** a model tester.

**Symptom.** A table whose listing outlasted `wait-timeout` was refused after 10 attempts, although every request succeeded. If the listing took over 120 s, a repeated request id never attached.

**Cause.** Only lookups on a file system counted as progress. The clients counted the time of the repetition's listing against their retry timeout, and the coordinator gave each worker 5 minutes for it.

**Fix.** Each answered S3 request of a listing counts as progress. A retry that joins a running check and times out again gets the header `Winnow-Pending`, on which both clients restart their retry timeout. They stop doing so once the check has ended in a failure, because a slow failure would otherwise repeat forever. The coordinator doubles its timeout with each worker that it tries.

**Cost.** A repeated submission can take longer than the retry timeout while its input is being listed.

**Not changed.** The listing is still sequential, and reads every manifest.

**Tests.** `S3ListingFaultTest.reportsEachAnsweredRequestAsProgress`, `CoordinatorConnectionTest.restartsTheRetryTimeoutUntilPendingWorkFails`, and its counterpart in `test_transport.py`.
