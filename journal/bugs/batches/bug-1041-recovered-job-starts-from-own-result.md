# Bug 1041: after a restore, a retry starts from the job's own result

**Found by** a model tester of backups and restores.

**Symptom.** A job whose `previous` was its own output succeeded after a backup. After the restore, `--retry-failed` read that result, and replaced a table of 39,391 changes with an empty one.

**Cause.** The history of a request id had only logged results, and the restore had lost that entry.

**Fix.** A job that ends with `CATALOG_RECOVERED` may have published. The history keeps each `previous` or `initial_centers` that it may have overwritten: one that selects its S3 output, or any local one if it has none.
A later job may read that location only if it has the names, sizes and modification times that the job read.

**Test.** `RecoveredJobTest.acceptsNoPreviousResultThatARecoveredJobMayHaveOverwritten`.

**Cost.** A job that was still loading or waiting at the backup has no listing, so its retry needs a copy of that file or a new request id, even if the file is intact.

**Limits.** A job that the backup lacks equals one that was never submitted. A pending replacement loses the request id when the recovery ends it, so its side inputs are not recorded.
