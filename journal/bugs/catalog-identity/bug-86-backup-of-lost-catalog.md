# Bug 86: a backup of the empty catalog replaces the good one

**Found by** a model tester of the operator's tools.

**Symptom.** The coordinators had lost their disks, and the periodic `cluster backup` overwrote the last good file. Restoring it deleted
every result. `cluster check` exited with 0 in the same state.

**Cause.** Only submissions were refused while workers showed a loss, and the command replaced any file.

**Fix.** Backups and checks are refused in that state too. That needs a running worker, so the command also keeps an intact backup of
another catalog id, unless a recovery has abandoned that catalog. If a backup of the wrong catalog is restored anyway, the workers are
rejected and delete nothing ([bug 7](bug-7-foreign-catalog-deletes-results.md)).

**Tests.** `CatalogHistoryTest.keepsTheBackupOfAnotherCatalog`, and the tests there that call `assertLossReported`.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** A backup file cannot be reused for another cluster without moving it away.
