# Bug 305: A cleanup deletes the equal extra table of a later result of 2.0.0

**Found by** a model tester of the export fixes.

**Symptom.** After the upgrade, or the restore of a backup of 2.0.0, a failed export's cleanup deleted the components of a succeeded job.

**Cause.** The fix of bug 289 took a table without `winnow-result-digests` for the export's own if it had changed. That shows only that some job wrote it.

**Fix.** Beside a primary object of 2.0.0, the cleanup deletes a table only if its metadata names the failed result, and the primary object is the one at which the export began. The second condition alone was rejected, because a rerun has the same entity tag.

One case remained: an export that 2.0.0 began rewrites an equal primary object and reuses the equal table of an export of 3.0.0, which then fails. Now the verification beside a primary object without `winnow-result-digests` writes such a table again, so that no other job owns it. `ExportOwnershipTest.exportThatRelease2BeganRewritesTheEqualTableOfAnotherExport` failed before that change. A script with MinIO and a real upgrade lost the table without the change and kept it with it, in one run each. It needs a third export that first removes the table which 2.0.0 completed.

**Tests.** The three cases of `ExportOwnershipTest.cleanupKeepsTheEqualTableOfALaterResultOfRelease2` failed before the fix. Both variants of the tester's script, its restore script and bug 288's script exit with 0.

**Cost.** A part of bug 289 returned, because a stale table is better than a lost one.

**Closed.** [The export lease](../../export-lease.md) deleted the rules of ownership and their tests, and no cleanup deletes a primary object or a copy.
