# Bug 48: One input kills one worker after another

Found by the model testers of the inputs and security areas.

## Symptom

A Parquet footer of 31 MiB, a glob of 1,000 long alternatives, 200,000 symbolic links or an offered size of 20 TB made a worker exit with
`OutOfMemoryError`. The task or driver then moved to the next worker, and the job stayed `LOADING`.

## Cause

Each was expanded into objects before any limit applied, or without one. Nothing related a worker's death to the work that it ran.

## Fix

| Input | Change |
|---|---|
| Parquet footer | `ThriftReader` reads one column chunk at a time into a record of fixed size. No list is held, so a file may also have over 131,072 row groups |
| Glob | Alternatives are expanded one at a time, and share equal names and endings. What remains is charged against 2 MiB |
| Links | Queued links and real paths are charged against 6 times the listing limit. A link whose order has no effect is not queued |
| Offered size | The total is compared with the disks first. Chunks grow beyond 8 MiB so that there are 8,192 full ones, up to 2 TiB in all |

A thread is named after its task or driver while it runs one. On `OutOfMemoryError` the JVM's hook saves the thread names in the data directory,
and the worker's next process reports them. `CrashCounter` ends a job with `TASK_FAILED` once the same work was present at three crashes.
Counting every death was rejected: a rolling restart or three kills would fail an accepted job.

## Cost and limits

- Two refusals are new: a glob whose 1,000 alternatives each have about 20 directory levels or 250 characters of their own, and an upload of over 2 TiB.
- The crash count needs Linux and a supervisor that restarts workers, and a new leader starts it again.
- If workers run out of memory three times for another reason during one long task, that task's job ends.
- Arrow and pandas metadata is still held whole, up to 4 MiB for each task.

## Tests

All five cases of `InputHeapTest` failed before the fix. Without the fix of uploads, a run of two cases of `LargeUploadTest` ended the test's JVM
with `OutOfMemoryError`. `CrashRecordTest` lets a JVM run out of heap, and fails without the JVM's hook. The two cases of `CrashCounterTest`
that end a job failed when the leader ignored the counts.

## Scripts

All five scripts pass: the Parquet job succeeds, the globs get `INPUT_NOT_FOUND`, the links `INPUT_LIMIT_EXCEEDED` and the offer
`INSUFFICIENT_DISK`. In a build with the crash count but the old footer reader, four workers that were restarted after each exit crashed 5 times.
The job was refused with `TASK_FAILED`, and the next job succeeded.
