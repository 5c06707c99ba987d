# Bug 148: A slow mount counts as hung

**Found by** a model tester of the limits, in the check of the fix of bug 56.

**Symptom.** With 300 ms per `stat`, 22 of 30 jobs ended with `INPUT_UNRESPONSIVE`. Release 2.0.0 ran all.

**Cause.** A regression: the only sign of a call's progress was its thread's CPU time, in ticks of 10 ms. A listing that mostly waits uses less than a tick in 5 s.

**Fix.** `FileLookup` counts the lookups of a call, and `InputCallExecutor` takes a new lookup as progress.

**Tests.** `InputCallExecutorTest.keepsAListingThatWaitsForEachLookup` failed without the fix. The tester's script exits with 0.

**Cost.** None.
