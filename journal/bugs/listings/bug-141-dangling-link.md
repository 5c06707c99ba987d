# Bug 141: a dangling link above a `worker://` input counts as no parts

**Found by** a model tester of the inputs, in the check of the fixes of bugs 19 to 28 and 72.

**Symptom.** After a missed mount on one worker, the job succeeded with 2,000 of 3,000 rows.

**Cause.** A dangling link was reported only where it was selected as a file.

**Fix.** It is also reported above a `worker://` input, and wherever a glob would enter it as a directory. Above a plain path it still means that the client cannot see the input.

**Tests.** `LocalInputTest.refusesADanglingLinkThatMayLeadToWorkerParts` fails with the check disabled, and `test_listing.py` has its twin. The tester's script exits with 0.

**Cost.** A glob such as `*/*.csv` is refused beside a dangling link that it could enter.
