# Bug 260: A restore fails an export without any cleanup

**Found by** a model tester.

**Symptom.** After a restore, an `EXPORTING` job was `FAILED`. Its upload stayed open, and on MinIO its new extra table stayed beside the old primary table.

**Cause.** Only the export's driver cleaned up, and the catalog forgot the uploads when the job ended. The same held for `INSUFFICIENT_WORKERS`, and for a failure during an S3 outage.

**Fix.** A failed job keeps its uploads. The leader's `ExportCleaner` has a worker abort them and delete the job's extra tables and the probe object. It retries with backoff, and logs `FinishExportCleanup` after a success. A flag in `RecordUpload` preserves the effect of the records of earlier releases.

**Tests.** `ExportLifeCycleTest.retriesTheCleanupOfAnInterruptedExportUntilItSucceeds` failed with the cleaner disabled. `StaleExportTest` covers the worker's part. `ExportOwnershipTest.cleanupDeletesTheProbeObject` and `cleanupDeletesOnlyAManifestThatContradictsItsPrimaryObject` failed with those deletions disabled. The tester's script exits with 0.

**Cost.** One log record and a few small requests per failed export. An upload that was never logged, or only after the backup, still needs the bucket's lifecycle rule.
