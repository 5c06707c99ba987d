# Bug 237: a failed batch forgets the S3 result in another format

**Found by** a model tester of reruns and outputs.

**Symptom.** After a change of `--output-format`, a job that succeeded only when retried left its earlier CSV beside the Parquet table.

**Cause.** The failed attempt had replaced the only manifest that listed that object.

**Fix.** The entry of a job without a result keeps the list, as `earlier_tables`. A killed client still loses it, and then deletes nothing.

**Tests.** `S3ReplacementIT.batchDeletesAResultInAnotherFormatThatAFailedBatchLeft` failed first. The tester's script exits with 0.

**Cost.** One more member in the manifest.
