# Bug 231: a refused local restore leaves a cluster that cannot start

**Found by** a model tester of the disks and operator procedures.

**Symptom.** The restore of another cluster's backup was refused, but `cluster.json` got its input fraction. With `lost+found` in a data directory, bug 209 remained.

**Cause.** The fix of bug 209 saved the backup's settings under other conditions than those of the restore.

**Fix.** It uses the same two: no coordinator has a log, and the cluster id matches.

**Tests.** `BackupIT.keepsItsSettingsIfTheBackupIsOfAnotherCluster` failed first. The tester's script exits with 0, also with `--lost-found`.

**Cost.** None.
