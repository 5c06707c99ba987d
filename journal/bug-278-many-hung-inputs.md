# Bug 278: many inputs on a hung mount delay a batch for minutes

**Found by** a model tester, in the check of the fix of bug 235.

**Symptom.** 39 such inputs delayed a healthy job by 80 s.

**Cause.** Each listing had its own timeout.

**Fix.** After the first timeout, the remaining inputs are listed just before their own jobs.

**Tests.** `LocalOutputTest.stopsListingInputsAfterOneDidNotRespond` failed first. The tester's script exits with 0.

**Cost.** The healthy job ends after 18 s, against 2 s in 2.0.0.
