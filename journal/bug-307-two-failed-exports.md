# Bug 307: Two failed exports leave their equal table beside a primary object of 2.0.0 (open)

**Found by** a model tester of the export fixes.

**Symptom.** After both cleanups, the failed jobs' components were beside the old forest.

**Cause.** The first job no longer owns the table. For the second its content is unchanged, so the primary object may need it.

**Why it is open.** A primary object of 2.0.0 does not list its tables. Deleting the table regardless loses data when the old result had equal components (bug 288). A fix must pass the original digest from each table to its replacement. None was attempted.

**Test.** `ExportOwnershipTest.cleanupDeletesTheEqualTableOfTwoFailedExports` is expected to fail.
