# Bug 5: `--retry-failed` deletes a succeeded job

**Found by** the model testers of the clients and operations areas.

**Symptom.** While the holders were down, the batch deleted the job and its downloaded file.

**Cause.** `RESULT_LOST` counted as final, although it ends when a worker returns.

**Fix.** A succeeded job is never replaced. Replacing it once every holder reports an absent block was rejected, because a missed mount gives that report too. The file survives by the fix of [bug 4](../local-output/bug-4-output-replaces-input.md).

**Tests.** `JobRemovalTest.retryKeepsASucceededJobWhoseResultIsUnavailable` failed before the fix. Its scripts exit with 0.

**Cost.** A result that is really lost needs `winnow delete` before the rerun.
