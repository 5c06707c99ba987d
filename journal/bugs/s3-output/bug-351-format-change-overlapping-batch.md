# Bug 351: a late S3 batch deletes the tables of a running batch in another format

**Found by** a model tester, in the check of the fix of bug 237.

**Symptom.** A Parquet batch ended while a later CSV batch was running, and deleted the tables of a job with unchanged input. The CSV batch reported `OUTPUT_CHANGED`. Release 2.0.0 succeeds.

**Cause.** The new tables had the digests that the earlier manifest listed.

**Fix.** A batch [no longer deletes tables in another format](bug-350-format-change-deletes-table.md).

**Tests.** `S3ReplacementIT.changeOfFormatDeletesOnlyTheManifest` failed before the fix. The tester's script exits with 0. Its variant `kill` requires the deletion of the old tables, which [bug 237](bug-237-other-format-after-failure.md) gave up.

**Cost.** That of bug 350.
