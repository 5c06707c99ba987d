# Bug 548: a merge waited 4 s for each silent worker in turn

**Found by** a model tester, and on 1,000 real workers.

**Symptom.** After the loss of 8 workers, a reduce task took 33 s instead of 0.4 s.

**Cause.** Each run has its own reader, which used a new location only after its own two timeouts. Replicated runs had the same fault with 0.5 s each, and the driver announced only recomputed runs, not copied or reloaded ones.

**Fix.** A reader without pages switches as soon as its session knows a newer location. A stream leaves a holder that has become suspect, or has timed out for another stream, if the next holder is healthy.
The driver's answer to one wait covers every input with a silent holder.
Workers learn of at most 256 suspects, so a task also asks its driver after every four timeouts, even if other replicas have served it.

**Tests.** `ReadSessionTest.mergeFollowsTheLocationsThatOneOfItsReadersHasReceived`, `leavesAHolderThatHasBecomeSuspectWithoutATimeout` and `asksItsDriverAboutSilentHoldersThatAreNotSuspect`.
The driver's wider answer has no test of its own. The tester's script measured 5.2 s for 8 lost workers; no larger loss was run.

**Cost.** A few map lookups whenever a reader is about to wait; not measured. One round trip to the driver per four timeouts.
