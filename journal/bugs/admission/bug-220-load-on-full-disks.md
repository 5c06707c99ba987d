# Bug 220: A load that does not fit outlasts the wait timeout

Suspected by the model tester of the stress area, and shown by another model on real processes.

## Symptom

On disks of 3 MiB, a gzip input was still `LOADING` after 100 s at a `wait-timeout` of 20 s, without a reported wait.

## Cause

Each failed attempt freed its blocks, so the next one found space and started. Only the limit of 120 attempts ended the task.

## Fix

After five consecutive failures of a task on full disks, the job reports a wait. The task then fails once writes have failed for
`wait-timeout` without any progress of the job.

## Tests

`SourceScenarioTest.endsALoadWhoseWritesFailForTheWaitTimeout` failed before the fix. On real processes the job is now refused
with `INSUFFICIENT_DISK` after 23 s. Neither checks the reported wait.

## Cost

Such a job no longer benefits from space that is freed after its `wait-timeout`.
