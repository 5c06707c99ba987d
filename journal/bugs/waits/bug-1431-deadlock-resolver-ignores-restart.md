# Bug 1431: The disk deadlock resolver fails a job during a restart

**Found by** a model tester.

**Symptom.** After a restart of all nodes, the first 2 of 5 workers had full disks. One of two accepted jobs failed with `INSUFFICIENT_DISK` before the others had started.

**Cause.** `DiskDeadlockResolver` ([bug 1362](../admission/bug-1362-full-disks-fail-accepted-job.md)) did not consult `RestartTracker` ([bug 1344](bug-1344-staggered-restart-fails-job.md)).

**Fix.** A stall counts only from the time at which workers were last returning.

**Cost.** If most workers never return, a deadlock lasts an hour longer.

**Tests.** `DiskWaitTest.deadlockTimeoutStartsAfterWorkersHaveReturned` fails without the fix. The tester's script passes.
