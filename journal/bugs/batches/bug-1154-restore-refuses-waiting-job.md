# Bug 1154: after a restore, a waiting job's intact previous result is refused

**Found by** a model tester of the fix of [bug 1041](bug-1041-recovered-job-starts-from-own-result.md), which caused it.

**Symptom.** A job waited for its export during a backup. After the restore, `--retry-failed` refused last night's result in another directory as possibly overwritten.

**Cause.** Only an acceptance recorded the side files, so the retry had nothing to be compared with.

**Fix.** Every job keeps the digests of the side files that its submission offered, which precede any result of that job. Comparing modification times with the submission was rejected, because they come from two clocks.

**Test.** `RecoveredJobTest.acceptsOnlyTheLocalFileThatARecoveredJobHasOffered`.

**Still open.** A job that was not accepted and offered no such file needs a new request id: its side input is its own S3 output, is visible only to the workers, or was written after the submission. An intact file and an overwritten one then leave the same catalog.
`RecoveredJobTest.acceptsTheIntactPreviousResultOfAJobThatWasLoadingAtTheBackup` is expected to fail.
