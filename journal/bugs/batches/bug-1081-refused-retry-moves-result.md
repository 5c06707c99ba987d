# Bug 1081: a refused batch retry moves a valid result aside

**Found by** a model that reviewed the replacement of jobs.

**Symptom.** `batch --retry-failed` with other options and an unchanged input got `REQUEST_ID_CONFLICT`, and left the job's result in `_previous/`.

**Cause.** A batch moves the earlier results before it submits, so that a killed one leaves none that passes for new.

**Fix.** After that refusal the files move back, if the earlier manifest names the job that keeps the request id. The new manifest names that job too, so a second refusal does the same.
If the input has changed and the replacement is refused, the result is outdated, and stays in `_previous/`.

**Test.** `ResubmissionIT.refusedBatchRetryKeepsTheEarlierLocalResult`.

**Limits.** Without `--retry-failed`, the cluster reports the conflict before it compares the input. The client then cannot tell a valid result from an outdated one, so it stays in `_previous/`.
`ConflictingBatchIT.keepsTheEarlierLocalResult` is expected to fail.
