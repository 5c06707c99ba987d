# Bug 308: An outage leaves a failed export's primary object without its extra table

**Found by** a model tester of the export fixes.

**Symptom.** Job B replaced job A's extra table, A completed its primary object, and S3 became unavailable. Both failed, and B's cleanup deleted its table.

**Cause.** Only a running export writes a table again.

**Failed attempts.** Both were implemented in one build, run and undone.

1. The cleanup deleted its result's primary object if that had changed since the upload began, and a table was missing and had no open upload. The expected failure then passed. But a concurrent job with an equal result, which was about to restore the table, passed its verification without a primary object. `ExportOwnershipTest.cleanupKeepsThePrimaryObjectOfAnEqualExportThatRestoresItsTable` shows that loss.
2. The leader assigned no export driver while another job exported to the key. One throttled upload then blocked a healthy later job: in `S3ReplacementIT.failedExportKeepsAnEqualExtraTableOfTheJobThatOvertookIt`, it was still queued when the test ended it after about 5 minutes. The lock would also not cover a second cluster or a delayed request, so it could replace none of the existing checks.

**Why it was left.** A safe repair has to write the table, which needs a driver for a failed job. No job is `SUCCEEDED` in this state, and `winnow result` downloads both tables.

**Test.** `ExportOwnershipTest.cleanupLeavesNoPrimaryObjectWithoutItsExtraTable` was expected to fail. The tester's script exits with 1.

**Closed.** [The export lease](../../export-lease.md) deleted the rules of ownership and their tests, and no cleanup deletes a primary object or a copy.
