# Bug 1041: after a restore, a retry starts from the job's own result

**Found by** a model tester of backups and restores.

**Symptom.** A job whose `previous` was its own output succeeded after a backup. After the restore, `--retry-failed` read that result, and replaced a table of 39,391 changes with an empty one.

**Cause.** The history of a request id had only logged results, and the restore had lost that entry.

**Fix.** A job that ends with `CATALOG_RECOVERED` may have published. The first fix guarded only the locations that it had read. [Bug 1155](bug-1155-linked-previous-evades-recovery-check.md) has the current rule.

**Test.** `RecoveredJobTest.acceptsNoPreviousResultThatARecoveredJobMayHaveOverwritten`.

**Cost.** See [bug 1154](bug-1154-restore-refuses-waiting-job.md).

**Limits.** A job that the backup lacks equals one that was never submitted. [Bug 1341](bug-1341-lost-replacement-starts-from-own-result.md) covers replacements.
