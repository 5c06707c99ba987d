# Bug 350: an S3 batch in another format deletes a later result's extra table

**Found by** a model tester, in the check of the fix of bug 237.

**Symptom.** After a change of `--output-format`, a batch deleted the components that a later `run` had written, and left its forest. There was no fault, and release 2.0.0 keeps both.

**Cause.** Since the fix of bug 32, the client deleted the tables in another format that the earlier manifest listed. It identified each by its digest, which a later result can share, and which a manifest of 2.0.0 lacks for an extra table.

**Failed attempts.** The fixes of bugs 149, 232, 237 and 270 each added a condition to that deletion. No check by the client makes it safe: a running batch can write equal tables between the check and the deletion (bug 351).

**Fix.** The deletion was undone, together with `_OBSOLETE.json`. The client deletes only `_MANIFEST.json`, as in 2.0.0. A batch to a local directory is unchanged.

**Tests.** `S3ReplacementIT.changeOfFormatKeepsTheExtraTableOfALaterResult` failed before the fix. Both variants of the tester's script exit with 0. The four tests of `_OBSOLETE.json` were removed.

**Cost.** In S3, the tables in the old format stay, and no manifest lists them. That reopened bugs 237 and 296 and this case of bug 32, whose script changes the format only locally. `S3ReplacementIT.batchDeletesItsEarlierResultInAnotherFormat` was expected to fail.

**Closed.** Since [the export lease](../../export-lease.md), tables in another format stay by design, and the batch warns about them (`S3ReplacementIT.batchWarnsAboutAnEarlierResultInAnotherFormat`).
