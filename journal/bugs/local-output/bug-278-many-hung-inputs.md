# Bug 278: many inputs on a hung mount delay a batch for minutes

**Found by** a model tester, in the check of the fix of bug 235.

**Symptom.** 39 such inputs delayed a healthy job by 80 s.

**Cause.** Each listing had its own timeout of 15 s.

**Fix.** After the first timeout, it is 1 s.

**Failed attempt.** Skipping the remaining listings caused bug 291.

**Tests.** `InputMatcherTest.shortensTheTimeoutAfterAStall` fails with one timeout. The tester's script exits with 0.

**Cost.** The healthy job ends after 23 s, against 2 s in 2.0.0.
