# Bug 288: A failed export deletes the unchanged extra table of a result of 2.0.0

**Found by** a model tester of the export fixes.

**Symptom.** After the upgrade, an export with equal components failed between its completions. Its cleanup deleted the components beside the succeeded primary object.

**Cause.** An object of 2.0.0 has no `winnow-result-digests`, and the cleanup took that for proof that it needs no table.

**Fix.** An upload records the digest of the object that it may replace. Beside a primary object without that metadata, the cleanup deletes only a table whose content the export changed.

An upload that 2.0.0 began has only the previous entity tag. If the server gives equal content different tags, such an export's cleanup still deletes an equal table that it wrote.

**Tests.** `ExportOwnershipTest.cleanupBesideAPrimaryObjectOfRelease2DeletesOnlyAChangedTable` failed before the fix. The tester's script exits with 0.

**Cost.** One more digest in each logged upload.
