# Bug 28: A stale marker ends a wait, and a removed worker's parts vanish without an event

Found by the model testers of the inputs area.

## Symptom

Yesterday's `_SUCCESS` released a job on one of two parts. After `cluster remove`, a job omitted that worker's parts without a `WORKERS_SKIPPED` event.

## Cause

Only the marker's existence was checked. A driver reported only the workers that it knew, and a removed one is not among them.

## Fix

- A marker that is over a minute older than a part does not count. The tolerance allows for copied directories and clock differences. For the Java client, see [bug 108](bug-108-client-stale-marker.md).
- Every `worker://` listing is logged before loading, and the catalog adds the event for removed workers.

## Tests

`LocalInputTest.requiresAMarkerThatIsNotMuchOlderThanTheParts`, `S3ListingFaultTest.rejectsTheMarkerOfAnEarlierExport` and `test_listing.py` cover the marker, and each fails if its time is not compared. `RepeatedSubmissionTest.namesAWorkerThatWasRemovedBeforeTheListing` failed with the fix disabled. The script exits with 0.

## Cost

A `worker://` job waits for one more log entry. A marker of an export that ended less than a minute before the next part is still accepted, unless there is a `_temporary`.
