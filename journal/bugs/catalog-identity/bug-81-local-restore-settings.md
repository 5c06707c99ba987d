# Bug 81: a local cluster does not start from a backup with another input fraction

**Found by** the model tester of the operations area.

**Symptom.** The restored coordinators exited, and no documented option started them.

**Cause.** `cluster up` passed the fraction in `cluster.json`, which `cluster configure` had changed since the backup.

**Fix.** The fraction is optional with `--restore`. `cluster up` passes none during a restore, and then saves the backup's settings in `cluster.json`.

**Test.** `BackupIT` now changes the fraction after its backup. Without the fix, the restored coordinator exits because its fraction differs. The fix of [bug 209](bug-209-local-restore-coordinator.md) covers this case too, so the test now fails only if both are disabled. The script also failed without the fix.

**Script.** It exits with 0.

**Cost.** None.
