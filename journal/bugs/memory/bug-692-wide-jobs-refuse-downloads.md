# Bug 692: wide jobs lower a worker's limit of downloads from about 60 to 4 (open)

**Found by** a model tester, in the review of the [heap account](../../heap-account.md).

**Symptom.** While two workers of 256 MiB loaded eight wide k-means jobs, 46 of 50 downloads got status 503.

**Cause.** A wide driver and its attempt fill the level in which a download had to reserve its buffers.

**Failed attempt.** The number of downloads alone decided, and buffers beside a full level were not charged. All 50 got status 200, but it caused [bug 724](bug-724-downloads-beside-jobs-exhaust-heap.md) and was reverted. Both limits fit only if a download needs much less than 256 KiB.

**Test.** `DownloadHeapTest.admitsTheDocumentedDownloadCountBesideWideJobs`, expected to fail.
