# Bug 110: one invalid glob aborts a batch

**Found by** a model tester of the clients, in the first check of the fixes of bugs 4, 5 and 32.

**Symptom.** A job with over 1,024 alternatives in its glob ended the batch before any submission.

**Cause.** A regression of the fix of bug 4: the comparison of outputs and inputs parsed the glob, and threw.

**Fix.** An invalid glob selects nothing there. The cluster refuses that job, as before.

**Tests.** `LocalOutputTest.invalidGlobOfOneJobDoesNotAbortTheBatch` failed before the fix. The tester's script exits with 0.

**Cost.** None.
