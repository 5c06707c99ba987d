# Bug 1141: after a restore of an older backup, `cluster backup` replaces a newer one

**Found by** a model tester of the operator's procedures.

**Symptom.** The older of two backups was restored. The next `cluster backup` overwrote the newer file and exited with 0, although its help says that it keeps a file with changes that the coordinators lack.

**Cause.** [Bugs 86](bug-86-backup-of-lost-catalog.md), [127](bug-127-backup-of-older-copy.md) and [193](bug-193-unversioned-backup.md) kept such a file only until a loss was accepted. Every restore counts as that, even if the operator has picked the wrong file.

**Fix.** All three exceptions are gone. The catalog keeps the version ranges whose loss it has accepted (`CatalogVersions.acceptedRanges`), and only the comparison of backups reads them.

**Tests.** `CatalogHistoryTest.keepsANewerBackupAfterTheRestoreOfAnOlderOne` and `UnversionedBackupTest.isNotReplacedBy*` failed before the fix. One of the latter had asserted the replacement after a recovery.

**Cost.** After a recovery or restore that lacks changes of the latest backup, a periodic backup to that file fails until the file is moved away. The catalog grows by one range per restore.
A loss that release 4.0.0 accepted has left no range, if it is in a snapshot. The workers still delete the blocks of jobs that the restored catalog lacks.
