# Bug 1441: Another condition replaces a job whose input is unchanged

**Found by** a model tester. It was a regression of the fix of bug 1331.

**Symptom.** `--retry-failed` with another `--where` replaced a succeeded job, instead of getting `REQUEST_ID_CONFLICT`.

**Cause.** The files that the new conditions select were compared with those that the job's conditions had selected.

**Fix.** An offer's selection counts only if the request has the job's conditions.

**Test.** `ExcludedPartitionIT.replacesNoUnchangedJobForAnotherCondition`.
