# Bug 270: a repeated S3 batch deletes later results if its own still exist

**Found by** a model tester, in the check of the fix of bug 232.

**Symptom.** A killed batch had lost the list of the CSV tables, so they stayed beside later Parquet tables. Repeating the CSV batch deleted the Parquet tables.

**Cause.** The batch took any manifest for an earlier one.

**Fix.** Only a job that ends after the batch has read the manifest deletes another format.

The [fix of bug 237](bug-237-other-format-after-failure.md) keeps the list of the CSV tables through the kill.

**Open sibling.** The tables stay if the killed batch still had the old format. Recording the list in every batch was rejected by reading: an overlapping batch in another format would delete the equal tables that a running batch has just written. `S3ReplacementIT.batchDeletesAResultInAnotherFormatAfterAKilledBatchRemovedTheManifest` is expected to fail.

**Tests.** `S3ReplacementIT.repeatedBatchKeepsALaterResultInAnotherFormat` and `batchRecordsAResultInAnotherFormatBeforeItDeletesTheManifest` failed first. The tester's script exits with 0.

**Cost.** That of bug 237.
