# Bug 296: a repeated batch leaves the S3 result in another format

**Found by** a model tester, in the check of the fix of bug 270.

**Symptom.** The first batch after a change of format exited with 5 and was repeated. The old tables stayed.

**Cause.** A job that ended before its batch started deletes nothing, because it may be the older one.

**Left at the time.** `_OBSOLETE.json` let the next batch delete them, but the deletion lost data and was [undone](bug-350-format-change-deletes-table.md). See [bug 237](bug-237-other-format-after-failure.md).

**Tests.** `S3ReplacementIT.batchDeletesItsEarlierResultInAnotherFormat` was expected to fail.

**Closed.** Since [the export lease](../../export-lease.md), tables in another format stay by design, and the batch warns about them (`S3ReplacementIT.batchWarnsAboutAnEarlierResultInAnotherFormat`).
