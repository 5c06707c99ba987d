# Bug 691: slow downloads block a job with many columns or files (partly open)

**Found by** a model tester, in the review of the [heap account](../../heap-account.md).

**Symptom.** Beside 36 slow downloads per worker of 256 MiB, a k-means job of 4,096 long column names stayed `LOADING`, "waiting for other jobs", until the clients stopped.

**Cause.** A driver also has to stay below the ceiling of the downloads' level. Its charge was reduced only for earlier levels, so it waited for bytes that clients hold for as long as they like.

**Failed attempt.** The bytes of downloads reduced the charge of a driver, an attempt or a listing. The wide job then took 1.1 s beside 72 downloads, but its real size exceeded its charge, which caused [bug 724](bug-724-downloads-beside-jobs-exhaust-heap.md). It was reverted.

**Partial fix.** Since [bug 802](bug-802-downloads-stall-wide-attempts.md), the wait names the downloads, stops the admission of further ones, and ends after `wait-timeout`.

**Test.** `DownloadHeapTest.admitsAWideDriverBesideSlowDownloads`, expected to fail.
