# Bug 268: a batch moves or deletes a file that a stalled input reads

**Found by** a model tester, in the check of the fix of bug 235.

**Symptom.** After a stall of 45 s, a job's own centers had moved to `_previous/`, and a result to which another job's input linked was deleted.

**Cause.** That fix compared an unresponsive input by name alone, and discarded what its later listing found.

**Fix.** The later listing counts from then on. A job with unresolved centers keeps its files until that listing, and an earlier result to which an input links is not deleted.

**Tests.** `LocalOutputTest.keepsInitialCentersBehindAnUnresponsiveLink` and `keepsTheEarlierResultToWhichAnUnresponsiveInputLinks` failed first. The tester's three cases exit with 0.

**Cost.** While the mount hangs, such a job's earlier result stays in place, without a manifest.
