# Bug 270: a repeated S3 batch deletes later results if its own still exist

**Found by** a model tester, in the check of the fix of bug 232.

**Symptom.** A killed batch had lost the list of the CSV tables, so they stayed beside later Parquet tables. Repeating the CSV batch deleted the Parquet tables.

**Cause.** The batch took any manifest for an earlier one.

**Fix.** Only a job that ends after the batch has read the manifest deletes another format.

**Open.** The CSV tables stay after the kill, as in 2.0.0. Without the manifest nothing shows that a batch, and not `run`, wrote them. `S3ReplacementIT.batchDeletesAResultInAnotherFormatAfterAKilledBatchRemovedTheManifest` is expected to fail.

**Tests.** `S3ReplacementIT.repeatedBatchKeepsALaterResultInAnotherFormat` failed first. The tester's script loses no table, and exits with 1 for the open part.

**Cost.** None.
