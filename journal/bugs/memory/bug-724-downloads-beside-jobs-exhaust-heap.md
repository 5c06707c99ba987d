# Bug 724: slow downloads beside a wide job exhaust the heap

**Found by** a model tester who reviewed the attempts at bugs [691](bug-691-slow-downloads-block-jobs.md) and [692](bug-692-wide-jobs-refuse-downloads.md).

**Symptom.** With 60 slow downloads of 100-byte vertex names each, and one k-means job of 4,096 long column names, workers of 256 MiB exited with `OutOfMemoryError`, as in release 4.0.0.

**Cause.** Those attempts admitted drivers and downloads beyond their charges. The real sum was 0.98 of the heap.

**Fix.** Both were reverted, because a crash is worse than a wait or a retryable refusal.

**Tests.** The expected failures of `DownloadHeapTest` pass if either overcommitment returns, which fails the build. The crash itself was checked with a script only.

**Cost.** Bugs 691 and 692 are open.
