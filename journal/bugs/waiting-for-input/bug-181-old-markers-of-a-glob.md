# Bug 181: old markers release a job whose glob no worker has yet

**Found by** a model tester of the fixes of the wait for input.

**Symptom.** The job succeeded on 1,000 of 3,000 rows.

**Cause.** The leader released a job although no worker had a part, and only the leader compared the ages of markers.

**Fix.** The job waits until some worker has a part. The driver has each worker without parts list again, and requires a marker that is at most an hour older than the newest part.

**Tests.** `InputMonitorTest.waitsWhileNoWorkerHasParts`, `MergedListingTest.comparesTheMarkersOfWorkersWithoutPartsWithTheNewestPart` and `InputListerTest.ignoresAMarkerBeforeTheGivenTime` failed with the fix disabled. The tester's script exits with 0. With an old marker on a worker that was paused during the leader's check, release 2.0.0 read 200 of 300 rows; now the job reads all.

**Cost.** A second listing on workers without parts. A glob that never matches is refused only when the wait expires.
