# Bug 270: a repeated S3 batch deletes later results if its own still exist

**Found by** a model tester, in the check of the fix of bug 232.

**Symptom.** A killed batch had lost the list of the CSV tables, so they stayed beside later Parquet tables. Repeating the CSV batch deleted the Parquet tables.

**Cause.** The batch took any manifest for an earlier one.

**Fix.** At first, only a job that ended after the batch had read the manifest deleted another format. The deletion was later [undone](bug-350-format-change-deletes-table.md).

**Tests.** `S3ReplacementIT.repeatedBatchKeepsALaterResultInAnotherFormat` failed first. The tester's script loses no table, but exits with 1 because the old tables stay.

**Cost.** The old tables stay, which is [bug 237](bug-237-other-format-after-failure.md).
