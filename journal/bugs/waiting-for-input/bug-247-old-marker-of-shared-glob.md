# Bug 247: an old marker refuses a job that waits for a shared glob

**Found by** a model tester of the inputs and answers.

**Symptom.** With the previous day's `_SUCCESS` and no part of `edges-09-*.csv` yet, the job got `INPUT_NOT_FOUND` at once. Release 2.0.0 does the same on MinIO.

**Cause.** The fix of bug 181 required a part only for `worker://`.

**Fix.** A glob on shared storage or S3 is not ready without a part, in the marker check, the driver's listing and the Java client. The check leaves a search of over 2 s to the listing. A directory has its own marker, so an empty one is still refused at once.

**Tests.** `MarkerCheckerTest.ignoresTheMarkerOfASharedGlobWithoutParts`, `S3InputTest.reportsAGlobWithAMarkerButNoPartsAsNotReady` and `OfferListerTest.waitsForThePartsOfAGlobBesideAMarker` failed first. The tester's script exits with 0, and so does a copy for MinIO.

**Cost.** One more listing per check while the marker exists. A glob that never matches is refused only when the wait expires.
