# Bug 330: `inspect` requires `--k` beside another parameter

**Found by** a model tester, as a lead.

**Symptom.** `inspect kmeans --id-column n --list-assignments` exited with 3.

**Cause.** The fix of bug 276 took `--k` for optional only if the job had no parameter at all.

**Fix.** It tests for that parameter.

**Tests.** The new case of `InspectCommandTest.refusesWhatAdmissionRefuses` failed without the fix.

**Cost.** None.
