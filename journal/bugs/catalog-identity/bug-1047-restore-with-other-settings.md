# Bug 1047: a restore stops the coordinators if a setting has changed since the backup

**Found by** a model tester of the operator's procedures.

**Symptom.** The coordinators' files had a later `retention` than the backup. They exited after the restore had taken effect, so the corrected command was refused for its `--restore`.

**Cause.** The settings were compared only with the running catalog, and the manual lacked the step.

**Fix.** `BackupSettings` compares them before anything is written, and names both values. The same command works once the files are corrected. The manual has the step.

**Rejected.** Adopting the files' values. A shorter `retention` in a file would delete the results that were just restored.

**Test.** `CatalogRecoveryTest.refusesABackupWithOtherSettingsBeforeItRestoresAnything` failed before the fix.

**Cost.** A restore reads the backup twice more. The other coordinators have no backup to compare, so one with another value still exits when it joins, and names the value.
