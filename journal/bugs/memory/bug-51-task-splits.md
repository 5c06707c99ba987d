# Bug 51: With unequal workers, a matching crashes the smaller one

Found by the model tester of the answers area.

## Symptom

Beside a worker of 32 cores, one of 512 MiB and 3 cores ended with `OutOfMemoryError` in the first batch of matchings.

## Cause

A plan gives a task one split per core of the mean worker, and each split takes about 2 MiB of heap. Placement compared only task memory, and a worker counted at most its own cores for a task.

## Fix

A task fits a worker only if it has at most 3 splits per core, which is what the long tasks of equal workers could already have together. The worker counts splits, and a task
with more splits than cores waits for them as for memory. Plans are unchanged.

## Tests

`UnequalCoresTest` and `TaskSchedulerTest.queuesATaskWhoseSplitsExceedTheFreeHeap` fail without the fix. The script exits with 0, and so does a copy that runs forests.

## Cost

A worker with under a third of the mean worker's cores runs none of the tasks that have that many splits. Such a task needs a larger worker to be up, as one with a large reservation does.
