# Bug 178: Workers reject the repair of a job whose deletion was undone

Found by a model tester of the coordinators' recovery.

## Symptom

A recovery brought back a deleted job. Workers that had kept running refused its repair, so it stayed on one replica and a drain
never ended.

## Cause

The fence of a deleted job rejects every epoch, and only a change of catalog removed it.

## Fix

A worker forgets those fences in each new generation of its catalog, after its queued collections. A job that is still deleted is
fenced again.

## Tests

`CatalogHistoryTest.aRunningWorkerForgetsTheFenceOfADeletedJobAfterARecovery` timed out before the fix. The script exits with 0.

## Cost

None.
