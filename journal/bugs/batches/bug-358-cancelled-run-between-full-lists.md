# Bug 358: a cancelled run submits after 32 runs before and 32 after the cancellation

**Found by** a model tester, in the check of the fix of bug 341.

**Symptom.** A job of that run was accepted.

**Cause.** Once both lists have overflowed, an unknown run may be of either kind.

**Fix.** An unknown run counts as cancelled whenever the list of cancelled runs is full. Numbering the runs would be exact, but needs a new member in the API and in both clients.

**Cost.** After a cancellation of 32 runs or more, a later run that is still submitting when 32 further ones have started gets `CANCELLED`, with the advice to run the batch again.

**Tests.** `BatchStatusTest.cancellationStopsAnEvictedRunAfterManyLaterRuns`.
