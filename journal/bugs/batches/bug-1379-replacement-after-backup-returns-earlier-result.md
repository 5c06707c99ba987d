# Bug 1379: after a restore, a repetition returns a result that was replaced after the backup (fixed for `batch`, otherwise open)

**Found by** a model that restored backups around a replacement.

**Symptom.** As in [bug 1376](bug-1376-lost-replacement-returns-earlier-result.md), with a backup from before the replacement. If the source still exists, the repetition gets `INPUT_CHANGED`.

**Cause.** The restored catalog equals that of a job that was never replaced, and whose source was deleted after its acceptance. That repetition must attach, so the cluster has no fix.

**Fix for `batch`.** A manifest entry records the id and digest of each result that its job replaced, from `earlier_results`. If the cluster's job of that request id is one of them, the batch is refused before it moves or deletes anything.
With `--retry-failed`, a submission first compares the input, and a changed input is replaced as before. In S3, only the manifest was lost before the fix, because the cluster compares the objects.

**Rejected.** Comparing job ids alone: a higher id may be that of another cluster.

**Cost.** One listing of jobs when a batch is repeated after a replacement. Another cluster's output is refused only if the request id, the job's name and id, and the replaced digest are all equal.

**Open.** `run` and the client libraries write no manifest, so their output equals any other file. `earlier_results` omits a result with an empty `changes` table. A later batch that fails or is killed moves the manifest away.

**Tests.** `BackupIT.keepsBatchOutputOfAReplacementAfterTheBackup`. `BackupIT.returnsNoResultThatWasReplacedAfterTheBackup` uses `run`, and is expected to fail.

**Bugs 1454 and 1455,** found by a model tester of that fix. It also refused `--retry-failed` with another location or option, and a replacement whose tables equal the earlier ones. The second passes now.
Letting the first pass was undone: if its input was gone, the failed batch rewrote the manifest, and the next one wrote the stale result and deleted the corrected one (bug 1471).
So 1454 is open, and `BackupIT.replacesAJobAgainFromAnotherLocationAfterARestore` is expected to fail.
