# Bug 307: Two failed exports leave their equal table beside a primary object of 2.0.0

**Found by** a model tester of the export fixes.

**Symptom.** After both cleanups, the failed jobs' components were beside the old forest.

**Cause.** The first job no longer owns the table. For the second its content is unchanged, so the primary object may need it.

**Fix.** Beside a primary object of 2.0.0, each extra table has the digest of that object's own table in `winnow-original-digest`, and passes it on to its replacement. The cleanup compares with that digest. A table of the primary object's own result starts a new chain.

**Tests.** `ExportOwnershipTest.cleanupDeletesTheEqualTableOfTwoFailedExports` and two cases of `cleanupAfterSeveralFailedExportsKeepsOnlyTheContentOfRelease2` failed before the fix. The variants `two` and `single` of the tester's script exit with 0, as do the scripts of bugs 288 and 305.

**Cost.** One HEAD request per extra table.

**Left at the time.** The variant `equal-primary` exits with 1: the failed job's forest equals the old one, and its components stay. The two objects are then exactly that job's result. A succeeded export that 2.0.0 began leaves the same objects and metadata, so no deletion was attempted. `cleanupDeletesItsTableBesideAnEqualPrimaryObjectOfRelease2` was expected to fail.

**Closed.** [The export lease](../../export-lease.md) deleted the rules of ownership and their tests, and no cleanup deletes a primary object or a copy.
