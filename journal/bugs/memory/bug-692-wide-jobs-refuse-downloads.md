# Bug 692: wide jobs lower a worker's limit of downloads from about 60 to 4

**Found by** a model tester, in the review of the [heap account](../../heap-account.md).

**Symptom.** While two workers of 256 MiB loaded eight wide k-means jobs, 46 of 50 downloads got status 503.

**Cause.** A wide driver and its attempt fill the level in which a download had to reserve its buffers.

**Fix.** The number of downloads alone decides, and is the same as on an idle worker. A download still reserves its buffers if they are free, which makes later jobs queue.

**Tests.** `DownloadHeapTest.admitsTheSameDownloadCountBesideJobs` fails without the fix. The script gets status 200 for all 50.

**Cost.** Buffers that are admitted beside a full level are outside the account, so the sum that `HeapAccountTest` asserts does not cover them. [Bug 691](bug-691-slow-downloads-block-jobs.md) has the live heap of this mix.
