# Bug 209: a local cluster cannot restart if a coordinator failed during its restore

**Found by** a model tester who tried to break the fix of [bug 186](bug-186-interrupted-local-restore.md).

**Symptom.** One of three coordinators could not start during the restore. After `cluster down`, the others refused the saved input fraction.

**Cause.** The backup's settings were saved only once all coordinators were ready.

**Fix.** `cluster up` reads them from the backup and saves them before it starts a node. It does so only if no coordinator has data, because the restore may otherwise be refused.

**Test.** `BackupIT.savesTheSettingsOfTheBackupAlthoughACoordinatorFailsToStart` failed with the fix disabled.

**Script.** It exits with 0.

**Cost.** The command reads the backup once.
