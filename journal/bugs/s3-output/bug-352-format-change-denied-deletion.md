# Bug 352: every S3 batch after a change of format fails if the client may not delete tables

**Found by** a model tester, in the check of the fix of bug 237.

**Symptom.** With `s3:DeleteObject` only for `_MANIFEST.json`, each batch exited with 1 and listed no result. Release 2.0.0 succeeds.

**Cause.** The denied deletion of the old table became the job's error, and `_OBSOLETE.json` made each later batch repeat it.

**Fix.** A batch [no longer deletes tables in another format](bug-350-format-change-deletes-table.md).

**Tests.** `S3ReplacementIT.changeOfFormatDeletesOnlyTheManifest` failed before the fix. The tester's script exits with 0.

**Cost.** That of bug 350.
