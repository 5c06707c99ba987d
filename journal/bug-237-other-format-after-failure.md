# Bug 237: a failed batch forgets the S3 result in another format

**Found by** a model tester of reruns and outputs.

**Symptom.** After a change of `--output-format`, a job that succeeded only when retried left its earlier CSV beside the Parquet table. Release 2.0.0 always leaves it.

**Cause.** The failed attempt had replaced the only manifest that listed that object.

**Failed attempt.** The entry of a job without a result kept the list, as `earlier_tables`. Exports took those for current tables and deleted the manifest (bug 287), and a killed or repeated batch still lost the list (bugs 270 and 296). That was worse than a stale object, so it was undone.

**Fix.** Before a batch deletes the manifest, it copies the entries in another format to a separate object, `_OBSOLETE.json`, which exports do not read. A later batch uses an entry only if all of its tables still have their digests, because a later result may share one of them.

**Tests.** `S3ReplacementIT.batchDeletesAResultInAnotherFormatThatAFailedBatchLeft` failed before the fix. `batchKeepsAResultThatWasWrittenAfterAFailedChangeOfFormat` fails without the comparison. The scripts of bugs 232, 237, 270, 287 and 296 exit with 0.

**Cost.** One GET request per batch, and a PUT and a DELETE per change of format. A client without access to that key records nothing.
