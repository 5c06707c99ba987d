# Bug 542: concurrent jobs with many parts crash their hosts

**Found by** a model tester.

**Symptom.** With 32 forests of 600 `worker://` parts each on two workers of 256 MiB, one driver host after another ended with `OutOfMemoryError`, and the jobs stayed `LOADING`.

**Cause.** Each of 16 drivers could take a third of the heap for load tasks, and a listing under 64 KiB was charged nothing. A dump had 11 MB in drivers, and 7 MB in the indexes and statuses of their 19,000 blocks.

**Fix.** A driver reserves its files, tasks, columns, width and runs in the [account](../../heap-account.md) before it launches its load, and keeps that until it stops (`HeapDemand`).
One that does not fit discards its listing and queues. `DriverHeap` replaces `ColumnBudget`.

**Tests.** `DriverHeapTest.queuesTheJobsWhoseFilesAndTasksExceedTheHeap`. The script passes: all 32 jobs succeed in about a minute.

**Cost.** A worker of 256 MiB drives about 4,200 parts at once. A queued job lists its input up to three times, and uploads it again.
