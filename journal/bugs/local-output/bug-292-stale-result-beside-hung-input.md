# Bug 292: a job with a hung input keeps its earlier result in place

**Found by** a model tester, in the check of the fix of bug 268.

**Symptom.** Its tables of the previous night stayed beside the other jobs' new ones.

**Cause.** That fix deferred the move for any job with centers and an unresolved input.

**Fix.** Only unresolved centers defer it, because they may be that result.

**Tests.** `LocalOutputTest.hungInputDoesNotHideTheCentersOfAnyJob` failed first. The tester's script exits with 0.

**Cost.** None.
