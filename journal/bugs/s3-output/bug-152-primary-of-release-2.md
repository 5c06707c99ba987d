# Bug 152: An export deletes a primary table of release 2.0.0

**Found by** a model that read the code. A script with real processes then showed it.

**Symptom.** An export to `X.csv` deleted another job's result `X.unmatched.csv`, which release 2.0.0 had written.

**Cause.** Primary and extra tables were told apart by metadata that 2.0.0 did not write.

**Fix.** For such an object the worker reads the column names. Keeping all of them would have left old extra tables beside new results.

**Tests.** `S3ReplacementIT.distinguishesTheTablesOfRelease2ByTheirColumns` failed before the fix. With the real 2.0.0 and MinIO, the primary table now stays and the old components table goes, in CSV and Parquet.

**Cost.** One read of a header or footer for each such object.

**What remains.** [The export lease](../../export-lease.md) deletes no such table, but refuses the job. `S3ReplacementIT.leavesAPrimaryTableOfRelease2AtTheKeyOfACopy` is expected to fail.
