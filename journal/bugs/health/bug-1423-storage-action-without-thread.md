# Bug 1423: One fsync thread that cannot start stalls later jobs

**Found by** a model tester of the fix of bug 1382, who limited a worker's threads for 1 s.

**Symptom.** An accepted job, and another 100 s later, stayed `RUNNING` without a reason, while the worker was `UP`.

**Cause.** `FairExecutor` queues an action, and then submits a runner. If that failed, the queue had one action too many from then on.

**Fix.** The node exits, as it does if a task's thread cannot start (bug 550). Removing the action would have left a failed fsync in its block.

**Test.** `FairExecutorTest.endsItsNodeIfAnActionHasNoThread` failed without the fix.
