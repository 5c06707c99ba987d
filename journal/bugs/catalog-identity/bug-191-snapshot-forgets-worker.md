# Bug 191: A start from disk snapshots forgets a worker and its parts

Found by a model tester of the coordinators' recovery.

## Symptom

The coordinators started on snapshots from before a worker had joined. A `worker://` job succeeded on 300 of 400 edges.

## Cause

No registration had a [version](bug-112-rerun-on-older-copy.md), so no worker showed the rollback.

## Fix

The registration of a new or removed worker has one. A restart still has none.

## Tests

`CatalogRollbackTest.countsANewWorkerAsAChangeButNoRestart` failed before the fix. The script exits with 2, because it waits for
workers that are now rejected. In a copy that runs `cluster recover` first, the job is refused.

## Cost

Such snapshots need `cluster recover` and `cluster confirm-workers`.
