# Bug 72: A wait for input drops uploaded centers, or never ends for a worker file

Found by the model testers of the history and inputs areas.

## Symptom

- A job with local initial centers was refused whenever a worker saw the marker before the client.
- A `worker://` file that one worker lacked was refused at the deadline.

## Cause

- The client offered nothing until it saw the marker.
- A worker that lacked the file took its name for a directory, and looked for the marker below it.

## Fix

- Both clients offer the side files at once, and again when they change. The catalog keeps that offer during the wait.
- Such a worker answers `SiblingMarker`, which the leader accepts only if another worker has the path as a file. The driver likewise lists that worker again, with a glob for that one file. Accepting any sibling marker would have released a directory that a worker had not begun to write.

## Tests

With the fix disabled, these failed: `OfferListerTest.offersTheSideInputBeforeTheMarkerExists`, `RepeatedSubmissionTest.keepsTheSideOfferWhenTheWorkersEndTheWait`, `MarkerCheckerTest`, `InputMonitorTest.acceptsASiblingMarkerOnlyIfSomeWorkerHasTheFile` and `MergedListingTest.acceptsTheMarkerBesideAFileThatSomeWorkersLack`. Both scripts exit with 0; in the first, a worker saw the marker first for 14 of 30 jobs.

## Cost

Centers that appear only between the client's last poll and the marker are still not offered (read, not run).
