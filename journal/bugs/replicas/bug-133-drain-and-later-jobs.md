# Bug 133: A drain ignores the blocks of later jobs

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

A worker was `DRAINED` while it stored a block of an unfinished job. A driver can place one there until it learns of the drain.

## Cause

`FleetView` considered only the jobs that were submitted before the drain.

## Fix

It also considers each unfinished job for which the heartbeat of the worker reports a block.

## Tests

`ResultRepairTest.drainWaitsForALaterJobThatStoredABlockOnTheWorker` failed before the fix.

## Cost

Such a drain lasts until that job ends. Other later jobs do not delay it.
