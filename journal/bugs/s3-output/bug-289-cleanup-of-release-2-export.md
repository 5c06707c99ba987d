# Bug 289: A failed export of 2.0.0, or on a new prefix, keeps its extra table

**Found by** a model tester of the export fixes.

**Symptom.** An export that began before the upgrade and failed after it kept its upload and its extra table. Without a primary object, every failed export kept its extra table.

**Cause.** The uploads that 2.0.0 logged were dropped when the job ended, and their objects lack the metadata by which the cleanup recognized its own. The cleanup also returned if there was no primary object.

**Fix.** The leader logs `RetainUploads` for such an export, and a restore by 3.0.0 has the same effect. A table without the metadata is the export's own if it has the export's digest and has changed since the upload began. Without a primary object, the table is deleted only if a listing shows no open upload of that key.

**Tests.** Two new cases of `ExportLifeCycleTest` and two of `ExportOwnershipTest` failed before the fix. Both variants of the tester's script exit with 0.

Bug 260's script passed in six of seven runs. The other run, under load, deleted the table but left an upload without parts. The presumed cause is a duplicated `OpenUpload` attempt, whose upload is never logged and needs the bucket's lifecycle rule.

**Cost.** One new log record, and one listing per deletion without a primary object.

**Left at the time.** The rule for a table without metadata caused bug 305, so such a table now stays beside a primary object of 2.0.0. The script's variant `upgrade` exits with 1 again, although the upload is aborted. `ExportOwnershipTest.cleanupDeletesAChangedTableOfRelease2` was expected to fail.

**Failed attempt.** The cleanup deleted such a table if the primary object still had the entity tag at which the export began. The expected failure then passed, and `cleanupKeepsTheEqualTableOfALaterResultOfRelease2` failed. Two histories give the same bytes, tags, metadata and logged uploads:

1. The failed export wrote the table, which must be deleted.
2. In addition, a rerun of the old job with `list_components` succeeded under 2.0.0 with an equal table, which must stay.

By reading, the catalog cannot tell them apart either, because the rerun may be deleted or later than a restored backup.

**Closed.** [The export lease](../../export-lease.md) deleted the rules of ownership and their tests, and no cleanup deletes a primary object or a copy.
