# Bug 230: one read error lets `cluster backup` replace the good backup

**Found by** a model tester of the disks and operator procedures.

**Symptom.** The coordinator had started on an empty directory. One EIO on the existing file let a scheduled backup replace it with the empty catalog.

**Cause.** Every `IOException` counted as an absent or unusable backup.

**Fix.** Only a file that is proven absent, or that fails its checksum, is replaced unchecked.

**Tests.** `UnversionedBackupTest.isReplacedIfCorruptButNotIfUnreadable` failed first. The tester's script exits with 0.

**Cost.** A file that the user may replace but not read is kept.
