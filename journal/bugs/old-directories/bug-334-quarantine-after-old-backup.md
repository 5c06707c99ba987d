# Bug 334: restoring a backup of 2.0.0 leaves later results in quarantine

**Found by** a model tester.

**Symptom.** The results of all jobs since the upgrade stayed in `blocks/quarantine` and reduced the free space, although a restore should delete them.

**Cause.** The restored catalog is upgraded again and gets a new tag. It lists no result with the earlier tag, so it cannot prove that those files are its own.

**Why it was left.** A worker gets the same messages from a recovered foreign catalog, and deleting the files then lost results in
[bug 164](bug-164-upgraded-catalogs.md). `BlockQuarantineTest.deletesANewFileOnlyForTheUpgradedCatalogThatWroteIt` requires that they stay. No change was tried.

**Test.** `BlockQuarantineTest.releasesTheFilesOfAnUpgradeThatARestoreHasLost` was expected to fail. The tester's script still shows the bug: 24 files stay in quarantine.

**Closed.** `cluster purge-quarantine` deletes those files (`BlockQuarantineTest.purgesTheFilesOfAnUpgradeThatARestoreHasLost`).
