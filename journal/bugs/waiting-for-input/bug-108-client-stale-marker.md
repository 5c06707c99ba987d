# Bug 108: The Java client ends a wait on a stale marker

Found by a model tester of the fix of bug 28.

## Symptom

With a `_SUCCESS` that was a day older than the parts, `run --wait-for-input` succeeded on 1,000 of 2,000 records.

## Cause

`OfferLister` checked only that the marker existed, and an offer with files ends the wait.

## Fix

It uses the workers' check, `LocalInputFiles.requireMarker`, before and after its listing.

## Tests

`OfferListerTest.offersNoFilesBesideAStaleMarker` failed without the fix. The script exits with 0.
