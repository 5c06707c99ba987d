# Bug 216: a listing that outlasts `wait-timeout` starts again

**Found by** a model tester of recent fixes.

**Symptom.** With 1,000 parts and 25 ms per `stat`, a job was still listing after 17 minutes. 2.0.0 succeeded in 5.

**Cause.** A listing task reported no progress, so the driver cancelled it after `wait-timeout`.

**Fix.** `InputCallExecutor` reports the lookups between two of its polls as the task's progress. Those before the first poll do not count, so that a job still reports its wait for a hung mount.

**Tests.** `InputListerTest.reportsTheLookupsOfASlowListingAsProgress` failed with the fix disabled. The tester's script, with 100 parts and a timeout of 30 s, exits with 0; it alone covers the connection to the task.

**Cost.** None. By the tester's count, a listing with a marker still takes about twice as many `stat` calls as in 2.0.0.
