# Bug 802: one slow download stalls wide jobs without a timeout (partly open)

**Found by** a model tester.

**Symptom.** Beside one slow download of a wide result per worker, or five of any result, k-means jobs of 4,096 long column names stayed `LOADING`, with no `waiting_for` and no timeout.

**Cause.** A wide driver and its attempt need their whole level of the [heap account](../../heap-account.md), so any reservation of a download refuses the attempt. The driver counted each refusal as progress.

**Fix.** `HeapAccount.isBlockedByDownloads` tells whether a request needs a download to end. A driver or an attempt then reports that wait (`HeapQueuePhase`, `HeapWait`), which ends with `MEMORY_LIMIT_EXCEEDED` after `wait-timeout` unless the job has been accepted.
Meanwhile the worker starts only the four downloads that need no reservation, so the others drain. A wait for other attempts is reported too, and has no timeout of its own.

The script's jobs are now refused after their timeout of 20 s. Beside 40 downloads per worker, two jobs reported the wait, and succeeded 3 s after the downloads had ended.

**Regressions.** Accepted jobs failed in this way too ([bug 922](bug-922-download-fails-accepted-jobs.md)), and the widest jobs waited for a buffered Parquet row group ([bug 921](bug-921-row-group-buffer-refuses-wide-jobs.md)). Both are fixed.

**Open.** The job still waits. The driver, its attempt and one wide download need 0.65 of the heap, their level has 0.54, and overlapping them caused [bug 724](bug-724-downloads-beside-jobs-exhaust-heap.md).
Not tried: dropping a download's column names after its header, which leaves its formatters, and disconnecting clients, which [cannot all resume](../../slow-downloads.md).

**Tests.** `DownloadWaitTest`, `TaskServiceTest.namesDownloadsAsTheCauseOfARefusalUntilTheyEnd` and `DownloadHeapTest`, whose `admitsAWideAttemptBesideItsDriverAndFiveDownloads` is expected to fail.
