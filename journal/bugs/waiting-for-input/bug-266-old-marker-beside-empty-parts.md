# Bug 266: old markers beside empty `worker://` parts end the wait

**Found by** a model tester of the inputs and answers, as a lead, and shown by another model on real processes.

**Symptom.** Workers had day-old parts of 0 bytes and day-old markers. The job succeeded on 0 of 3,000 rows, or on 1,000 if one worker had finished its export.

**Cause.** The fixes of bugs 139 and 181 compare the marker's age only on a worker without parts, and an empty placeholder counted as a part.

**Fix.** The leader and the driver apply the same limit of an hour to a worker whose parts are all empty. If no worker has data, the markers are also compared with the time of the submission.

**Tests.** `InputMonitorTest.acceptsOnlyARecentMarkerIfAllPartsAreEmpty`, two new cases of `ignoresTheOldMarkerOfAWorkerWithoutParts`, `MarkerCheckerTest.reportsAMarkerBesideAWorkerFile` and `MergedListingTest.waitsAgainIfEmptyPartsChangeBeforeTheirMarkerIsCompared` failed first. On a cluster, both jobs now read 3,000 rows.

**Cost.** An empty export that ended over an hour before the other workers', or before the submission if all are empty, waits until the deadline and is refused.

**Unchanged.** Old parts with rows or a header beside an old marker equal a complete export, so they end the wait. So do empty parts on shared storage, and more than about 20 on a worker if no worker has data. The export must remove the old marker first.
