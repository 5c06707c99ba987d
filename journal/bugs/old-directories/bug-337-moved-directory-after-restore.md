# Bug 337: a restore rejects directories that were moved since the backup

**Found by** a model tester. The fix of [bug 285](bug-285-bound-foreign-directory.md) caused it.

**Symptom.** Upgraded workers' directories were moved with `cp -r` after a backup. After its restore, every worker was rejected as of another catalog.

**Cause.** The restore lost the versions in those directories, so `LegacyDirectoryCheck` examined them. The copy had changed the directory id
and the times of the block files, so each looked like a second directory without a proof.

**Fix.** A directory with the catalog's upgrade id is exempt. A worker stores that id only after this catalog has accepted the directory.

**Test.** `LegacyDirectoryCheckTest.acceptsADirectoryThatWasCopiedWithoutTimesAfterTheBackup` failed without the fix. The script exits with 0,
as do those of bugs 229, 285 and 311.

**Cost.** None.
