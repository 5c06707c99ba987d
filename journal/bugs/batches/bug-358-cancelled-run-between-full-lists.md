# Bug 358: a cancelled run submits after 32 runs before and 32 after the cancellation (open)

**Found by** a model tester, in the check of the fix of bug 341.

**Symptom.** A job of that run was accepted.

**Cause.** Once both lists have overflowed, an unknown run may be of either kind.

**Open.** No fix was tried. A client could send the number of its run instead of an id.

**Tests.** `BatchStatusTest.cancellationStopsAnEvictedRunAfterManyLaterRuns` is expected to fail.
