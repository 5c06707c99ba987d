# Bug 237: a failed batch forgets the S3 result in another format (open)

**Found by** a model tester of reruns and outputs.

**Symptom.** After a change of `--output-format`, a job that succeeded only when retried left its earlier CSV beside the Parquet table. Release 2.0.0 always leaves it.

**Cause.** The failed attempt had replaced the only manifest that listed that object.

**Failed attempt.** The entry of a job without a result kept the list, as `earlier_tables`. Exports took those for current tables and deleted the manifest (bug 287), and a killed or repeated batch still lost the list (bugs 270 and 296). That was worse than a stale object, so it was undone.

**Tests.** `S3ReplacementIT.batchDeletesAResultInAnotherFormatThatAFailedBatchLeft` is expected to fail.
