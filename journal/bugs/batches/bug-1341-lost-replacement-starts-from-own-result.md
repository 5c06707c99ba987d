# Bug 1341: after a restore, a retry starts from the result of a lost replacement

**Found by** a model tester of the operator's procedures, and by a model that read the limits of [bug 1041](bug-1041-recovered-job-starts-from-own-result.md).

**Symptom.** A job whose `previous` was its own output was replaced. After the restore of a backup from before or during the replacement's load, `--retry-failed` read the replacement's result, and wrote an empty table of changes.

**Cause.** Only an unfinished job that had the request id counted as one that may have published.

**Fix.** A recovery enters every job that has or awaits a request id into that id's history, with the side files that those jobs have offered. The record has a flag for this, so that the replay of an earlier release's recovery agrees with a snapshot.
Giving the request id to the pending replacement was rejected, because it might have been refused, and a complete job would then have lost its id.

**Tests.** `RecoveredJobTest.acceptsNoPreviousResultThatALostReplacementMayHaveOverwritten` and `derivesNoHistoryFromTheRecoveryOfAnEarlierRelease`. On real processes, the retry is refused with both backups.

**Cost.** The refusal of bug 1041 now applies to finished jobs too: after a recovery, their replacement needs a new request id for another local side file than the one that they offered or read.
