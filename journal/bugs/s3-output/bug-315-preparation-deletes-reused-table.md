# Bug 315: An overtaken export deletes an extra table that a later result reuses

**Found by** a model tester of the export fixes.

**Symptom.** Job 2 reused job 1's equal components and succeeded. Job 3 had read job 1's primary object before a slow request, and then deleted the components.

**Cause.** A deletion in `prepareCompletion` checked the upload and the table, but not the primary object.

**Fix.** It also requires an unchanged primary object, as those of the verification and the cleanup do.

**Tests.** `ExportOwnershipTest.preparationKeepsTheTableOfAPrimaryObjectThatAppearsMeanwhile` failed before the fix. The tester's script exits with 0.

**Cost.** One HEAD request per deletion.
