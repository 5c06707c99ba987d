# Bug 296: a repeated batch leaves the S3 result in another format

**Found by** a model tester, in the check of the fix of bug 270.

**Symptom.** The first batch after a change of format exited with 5 and was repeated. The old tables stayed.

**Cause.** A job that ended before its batch started deletes nothing, because it may be the older one.

**Fix.** With the [fix of bug 237](bug-237-other-format-after-failure.md), the list outlives both attempts. The repeated batch still deletes nothing, and the next one deletes the old tables.

**Tests.** Those of bug 237. The tester's script exits with 0.
