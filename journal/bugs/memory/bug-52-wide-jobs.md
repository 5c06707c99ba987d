# Bug 52: Concurrent jobs with many columns crash workers

Found by the model tester of the stress area.

## Symptom

32 k-means jobs of 4,096 dimensions on two workers of 256 MiB ended a worker with `OutOfMemoryError` while they loaded.

## Cause

A heap dump showed about 0.8 MB of column names and layout in each driver, and as much again in each queued or running attempt. Only their numbers were limited,
and a worker receives attempts from all drivers of the cluster.

## Fix

`ColumnHeap` estimates that state, and three limits use it.

- A host's `ColumnBudget` is a fifth of its heap. A driver that finds no room after the inspection discards its load, returns its listing budget and disk space, and waits. So it holds nothing
  that the budget's holders wait for. Recovered jobs have another fifth, because they keep their disk space.
- A worker's attempts share a fifth of its heap. It rejects one that does not fit, and the driver tries again without counting a failure.
- The limit on a driver's unanswered attempt updates counts the columns in them.

An inspection cannot be charged in advance, because the width is its result. A worker analyzes one sample with lines above 4 KiB per 32 MiB of heap at a time.

The first estimates held alone, but wide jobs beside wide downloads still ended workers. Heap dumps showed that readers and Parquet writers take twice their estimates, which were raised.
They also showed the two mistakes in the journal of bug 50. The limits remain separate, so nothing proves that their sum fits the heap.

## Tests

`ColumnQueueTest`, `TaskServiceTest.rejectsAWideAttemptUntilAnotherHasReleasedTheHeap` and an earlier form of `HeapLimitsIT.queuesConcurrentWideJobsBesideWideDownloads` fail if every estimate is 0.
That test's present form failed until the last of these corrections.
The script exits with 0, and all jobs succeed. Before the estimates were raised, so did copies with 4 cores, with names of 60 bytes and TLS, and with 16 jobs of 2,000 points on 8 workers.

## Cost

A host of 256 MiB loads and runs 2 or 3 jobs of 4,096 columns at once. A job that queues is listed and inspected again, and its client repeats its upload.
