# Bug 1044: after a restore, no command completes a night with waiting jobs

**Found by** a model tester of the operator's procedures.

**Symptom.** The waiting jobs needed `batch --retry-failed --reuse-input`, which gave `REQUEST_ID_CONFLICT` for the jobs that had succeeded without that option.

**Cause.** The option sets `reuse_input` for every job, and a repeated submission had to have equal options.

**Fix.** `JobEntry.hasOptions` ignores `reuse_input` for a job that was accepted or has no wait, because it then has no effect. The inputs are still compared.
It counts for any other job, which would otherwise keep waiting although the request accepts its marker.

**Tests.** `RepeatedSubmissionTest.ignoresReuseInput*` failed before the fix.

**Cost.** None.
