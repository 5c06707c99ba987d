# Bug 347: a directory of another upgrade passes if a job ran at the same time

**Found by** a model tester, in the check of the fix of bug 311.

**Symptom.** After a restore its rows were served, and replaced the true replicas.

**Cause.** A matching file time ended the check before the upgrade ids were compared.

**Fix.** The ids are compared first.

**Tests.** `LegacyDirectoryCheckTest.rejectsASecondDirectoryOfAnotherUpgradeWhoseJobRanAtTheSameTime` failed first. The scripts of this bug and of 229, 285, 311 and 337 exit with 0.

**Cost.** By reading: after the restore of a backup of 2.0.0, a worker that first started on an empty directory is rejected on its own. The message names the remedy.
