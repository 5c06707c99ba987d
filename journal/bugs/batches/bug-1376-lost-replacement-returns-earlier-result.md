# Bug 1376: after a restore, a repetition returns the result whose replacement was pending

**Found by** a model that restored backups around a replacement.

**Symptom.** A replacement was loading during a backup, and then succeeded. Its source was deleted. After the restore, the repeated command overwrote the corrected output with the earlier job's result.

**Cause.** The earlier job keeps the request id, and an input that is gone attaches.

**Fix.** If the history of [bug 1341](bug-1341-lost-replacement-starts-from-own-result.md) has a replacement that a recovery has ended, an input that is gone counts as changed. The earlier result stays downloadable by its job id.

**Test.** `BackupIT.returnsNoResultWhoseReplacementWasPendingAtTheBackup`.

**Cost.** Such a repetition is also refused if the replacement would have failed.
