# Bug 290: After a failover, the owner of the primary object does not restore its extra table

**Found by** a model tester of the export fixes.

**Symptom.** A concurrent job replaced an extra table, and the owner's driver failed before its verification. Both jobs failed, and the new primary object had no extra table.

**Cause.** The next driver opened each upload again, and the replaced extra table gave `OUTPUT_CHANGED` before `VerifyResult` ran.

**Fix.** Beside the export's own primary object, a replaced extra table counts as completed. `VerifyResult` then reports it, and the driver writes it again.

**Tests.** `ExportOwnershipTest.resumedExportRestoresAReplacedTableOnlyIfItOwnsThePrimaryObject` failed before the fix. The tester's script exits with 0.

**Cost.** One HEAD request when an extra table has been replaced.
