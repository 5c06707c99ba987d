# Bug 922: a download that starts after acceptance fails wide jobs

**Found by** a model tester who reviewed the fix of [bug 802](bug-802-downloads-stall-wide-attempts.md).

**Symptom.** Two k-means jobs of 4,096 long column names ran all rounds on workers of 256 MiB. Beside one slow download of a wide result per worker, they failed in `publishing` with `MEMORY_LIMIT_EXCEEDED`.

**Cause.** That fix applied `wait-timeout` to every wait for the heap of downloads.

**Fix.** `HeapWait` and `HeapQueuePhase` restart the timeout of an accepted job, which still reports the wait in `waiting_for`. Downloads are finite, and the worker starts no further reserved ones meanwhile.

In one run with a timeout of 20 s, both jobs outlasted 60 s of downloads, and succeeded within a second of their end.

**Cost.** The slowest client decides how long an accepted job waits.

**Test.** `DownloadWaitTest.waitsWithoutATimeoutAfterAcceptance`, for an attempt and for a recovered driver.
