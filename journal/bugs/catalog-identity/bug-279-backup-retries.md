# Bug 279: `cluster backup` retries for two minutes if its file is unreadable

**Found by** a model tester, in the check of the fix of bug 230.

**Symptom.** It then exited with 5 on a healthy cluster.

**Cause.** The download took the `IOException` of the check for a failed request.

**Fix.** The check throws `OUTPUT_UNWRITABLE`.

**Tests.** The test of bug 230 failed first with the exception's type. The tester's script exits with 0.

**Cost.** None.
