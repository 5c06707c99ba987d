# Bug 1157: a late part on an intact disk counts as an exposed file

**Found by** a model tester of the fix of bug 903, which caused it.

**Symptom.** A mount was lost, its part was restored on another worker, and a late part arrived on the parent disk. `--retry-failed` refused the complete input.

**Cause.** Any other name on the parent disk made its oldest part, which the earlier job had read, pass for a file that the mount had hidden.

**Fix.** A disk's group has the oldest change time of each directory. Old files are harmless only in a directory where the earlier job found parts of this disk, and none of the lost one.
Remembering former mount points on the worker was rejected, because a worker usually restarts when it loses a disk.

**Test.** `DiskChangesTest.findsNoExposedFileInADirectoryThatHadPartsOnlyOnAnIntactDisk`.

**Cost.** 16 bytes for each of at most 9 directories per disk. [Bug 1284](bug-1284-many-directories-count-as-exposed.md) has replaced them.
