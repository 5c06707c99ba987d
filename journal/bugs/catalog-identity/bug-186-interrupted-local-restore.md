# Bug 186: a local cluster cannot restart if a worker failed during its restore

**Found by** a model tester of the operator's tools.

**Symptom.** A worker exited during the restoring `cluster up`. After the next `cluster down`, the coordinator refused the saved input fraction.

**Cause.** The fix of [bug 81](bug-81-local-restore-settings.md) saved the backup's settings only once every node of that command was ready.

**Fix.** `cluster up` saves them as soon as the coordinators are ready. A later `cluster up` also saves them if the running cluster has another fraction.

**Limits.** A coordinator that failed still left the fraction unsaved, which was [bug 209](bug-209-local-restore-coordinator.md).

**Test.** `BackupIT.savesTheSettingsOfTheBackupAlthoughAWorkerFailsToStart` failed before the fix.

**Script.** It exits with 0.

**Cost.** A worker that exits is reported only once the coordinators are ready.
