# Bug 1377: `--reuse-input` restarts a pending replacement

**Found by** a model that read the fix of bug 1044.

**Symptom.** A repeated `--retry-failed` that differed only in `--reuse-input` cancelled the loading replacement and created another, although the job had no wait for input.

**Cause.** `JobTable.findRepeatedJob` compared the options itself.

**Fix.** It uses `JobEntry.hasOptions`.

**Test.** `RecoveredJobTest.attachesToAPendingReplacementWithoutAWaitDespiteReuseInput`.
