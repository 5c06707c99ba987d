# Bug 58: An accepted job fails for task memory that it does not need

**Found by** the model testers of the operations and answers areas.

**Symptom.** A job failed with `INSUFFICIENT_WORKERS` after the upgrade from 1.0.0, whose workers had 90 instead of 82 MiB for tasks, and after the death of the one large worker. A new submission succeeded.

**Cause.** The limits in the input's manifest applied for the life of the job, even when a new algorithm version was planned.

**Fix.** After 30 s of waiting for workers, `Replanner` runs admission for those that the driver reaches. If that gives other limits, a `ChangeLimits` entry discards the rounds, stores the limits as a manifest after the input's, and ends the lease. Without that fence, a commit of the old plan could arrive later and be replayed under the new one.

**Cost.** The job waits 30 s and repeats all its rounds. It keeps the smaller plan if the worker returns. The new plan's disk space does not pass through the disk queue.

**Tests.** The three cases of `ReplanTest` that need a new plan failed without the fix. `JobLifeCycleTest.changeOfLimitsFencesTheCommitsOfThePreviousPlan` covers the fence. Both scripts exit with 0. A forest that 2.0.0 accepted with 85,974,784 of 85,983,232 bytes of task memory also succeeded after the upgrade, under its old plan.
