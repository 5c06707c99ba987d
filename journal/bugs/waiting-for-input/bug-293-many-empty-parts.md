# Bug 293: old markers beside many empty `worker://` parts end the wait

**Found by** a model tester of the inputs and answers.

**Symptom.** Each worker had 64 day-old parts of 0 bytes and a day-old marker. The job succeeded on 0 rows.

**Cause.** The marker check stopped after 2,048 bytes of listing and assumed data. The driver never compared the markers with the submission.

**Fix.** The check scans until the first part with data, and records nothing. If all parts are empty, the driver also compares the markers with the submission, which covers a worker whose check timed out.

**Tests.** `MarkerCheckerTest.reportsWhetherAnyOfManyPartsHasData` failed first. So did `MergedListingTest.comparesTheMarkersWithTheSubmissionIfAllPartsAreEmpty`, where the driver went on to read the empty part. The tester's script exits with 0. With 3,000 empty parts on each of four workers, old markers kept the job waiting and new ones released it.

**Cost.** Each check visits all parts of a worker that has only empty ones. `JobAssignment` carries the time of the submission.
