# Bug 162: a copy with preserved times never ends a wait

**Found by** a model tester of the fixes of the wait for input.

**Symptom.** The client saw a copy in progress and was interrupted. The job ended with `INPUT_INCOMPLETE` although the marker existed.

**Cause.** The fix of bug 140 compared the marker's old modification time with the transient time of a part.

**Fix.** The offer also has the directory's inode number. A worker that finds the same number uses the marker's change time. Using it everywhere would let `chmod` revive the workers' old copy. If the directory itself is replaced after the client has ended, the job is still refused.

**Tests.** `MarkerCheckerTest.acceptsAPreservedModificationTimeOnlyInTheClientsDirectory` failed with the fix disabled. The tester's script exits with 0.

**Cost.** One `stat` per check.
