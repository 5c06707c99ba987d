# Bug 691: slow downloads block a job with many columns or files

**Found by** a model tester, in the review of the [heap account](../../heap-account.md).

**Symptom.** Beside 36 slow downloads per worker of 256 MiB, a k-means job of 4,096 long column names stayed `LOADING`, "waiting for other jobs", until the clients stopped.

**Cause.** A driver also has to stay below the ceiling of the downloads' level. Its charge was reduced only for earlier levels, so it waited for bytes that clients hold for as long as they like.

**Fix.** The bytes of downloads reduce the charge of a driver, an attempt or a listing, as those of an earlier level do. Downloads leave 0.5% of the heap to each of these levels, so that a reduced charge is positive and runs alone.

**Tests.** `HeapAccountTest.noOtherUseWaitsForDownloads` fails without the fix. The script's wide job takes 1.1 s beside 72 downloads and 2.4 s beside 120, and its job of 16,000 files 2.5 s beside 112.

**Cost.** Such a driver's real size exceeds its charge. With 60 downloads per worker and eight wide jobs, the largest of 16 samples had 27 MiB live in a heap of 36 MiB. The downloads took about 170 to 200 KB each.
