# Bug 1332: New files in an excluded partition refuse the job

**Found by** a model tester.

**Symptom.** While an ingestion added objects to today's partition, a job with `--where` on yesterday's got `INPUT_CHANGED`, "had other files in each of 5 listings". A `_temporary` there gave `INPUT_INCOMPLETE`.

**Cause.** Two successive scans had to find the same names in all partitions.

**Fix.** The scans compare only the selected names, and ignore a `_temporary` in an excluded partition. The listing still has every file, because seals and the identities of stored jobs cover them.

**Still open** in the Python client's listing of local files, which has no conditions' logic, and for `worker://`. The checks of file kinds, staging directories and marker ages, and the listing limit, also cover all partitions, as does the refusal of a local file that vanishes during a scan.

**Tests.** `ExcludedPartitionTest`, `ExcludedPartitionIT.refusesARunningExportOnlyInASelectedPartition`. `pythonClientIgnoresARunningExportInAnExcludedPartition` is expected to fail.
