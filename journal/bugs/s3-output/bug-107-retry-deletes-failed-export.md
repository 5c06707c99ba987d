# Bug 107: `--retry-failed` deletes the result of a failed export

**Found by** a model tester of the clients, in the first check of the fixes of bugs 4, 5 and 32.

**Symptom.** After an S3 outage and the removal of the source, the retry deleted the only copy of the result, and its new job was refused.

**Cause.** Deletion was the only way to free a request id.

**Fix.** `POST /v1/jobs/ID/detach` frees the id and keeps the job until its retention ends. The batch uses it for a failed job that has a result. Keeping such a job in the batch was rejected, because the retry after an ordinary outage would then do nothing.

**Tests.** `JobRemovalTest.retryKeepsTheResultOfAFailedExport` failed before the fix. `RepeatedSubmissionTest` covers the new record. The tester's script exits with 0.

**Cost.** A new log record, `DetachJob`, and a new route.
