# Bug 237: a failed batch forgets the S3 result in another format

**Found by** a model tester of reruns and outputs.

**Symptom.** After a change of `--output-format`, a job that succeeded only when retried left its earlier CSV beside the Parquet table. Release 2.0.0 always leaves it.

**Cause.** The failed attempt had replaced the only manifest that listed that object.

**Failed attempt.** The entry of a job without a result kept the list, as `earlier_tables`. Exports took those for current tables and deleted the manifest (bug 287), and a killed or repeated batch still lost the list (bugs 270 and 296). That was worse than a stale object, so it was undone.

**Second failed attempt.** The batch copied the entries to a separate object, `_OBSOLETE.json`. The deletion still removed tables of later results (bugs 350 and 351), and a denied one failed every later batch (bug 352).

**Left at the time.** The deletion was [undone](bug-350-format-change-deletes-table.md), so the old tables always stay, as in 2.0.0.

**Tests.** `S3ReplacementIT.batchDeletesItsEarlierResultInAnotherFormat` was expected to fail.

**Closed.** Since [the export lease](../../export-lease.md), tables in another format stay by design, and the batch warns about them (`S3ReplacementIT.batchWarnsAboutAnEarlierResultInAnotherFormat`).
