# Bug 1379: after a restore, a repetition returns a result that was replaced after the backup (open)

**Found by** a model that restored backups around a replacement.

**Symptom.** As in [bug 1376](bug-1376-lost-replacement-returns-earlier-result.md), with a backup from before the replacement. If the source still exists, the repetition gets `INPUT_CHANGED`.

**Cause.** The restored catalog equals that of a job that was never replaced, and whose source was deleted after its acceptance. That repetition must attach, so the cluster has no fix.

**Not tried.** The manifest in a batch's output directory names the later job. It has no catalog id, so a higher job id may also be that of another cluster, and `run` writes no manifest.

**Test.** `BackupIT.returnsNoResultThatWasReplacedAfterTheBackup` is expected to fail.
