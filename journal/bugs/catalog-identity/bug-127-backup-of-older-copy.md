# Bug 127: a backup of a rolled-back catalog replaces the good one

**Found by** a model tester of the coordinators' recovery.

**Symptom.** The coordinators started on an older copy while the workers were down, and `cluster backup` replaced a file that had the confirmed jobs.

**Cause.** The two files were compared only by catalog id.

**Fix.** The previous file is kept if the catalog never assigned its latest [version](bug-112-rerun-on-older-copy.md), until an operator accepts the loss.

**Test.** `CatalogHistoryTest.keepsABackupWithChangesThatARollbackLost` failed before the fix.

**Script.** It exits with 0.

**Cost.** None. Backups of earlier releases have no version, and are not protected.
