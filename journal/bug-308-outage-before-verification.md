# Bug 308: An outage leaves a failed export's primary object without its extra table (open)

**Found by** a model tester of the export fixes.

**Symptom.** Job B replaced job A's extra table, A completed its primary object, and S3 became unavailable. Both failed, and B's cleanup deleted its table.

**Cause.** Only a running export writes a table again.

**Why it is open.** The cleanup cannot write tables. Deleting the primary object was rejected, because a succeeded job with an equal result may have written it. No other fix was attempted.

**Test.** `ExportOwnershipTest.cleanupLeavesNoPrimaryObjectWithoutItsExtraTable` is expected to fail.
