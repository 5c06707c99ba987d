# Bug 61: Planned maintenance fails an accepted job

**Found by** the model testers of the operations and leads areas.

**Symptom.** Draining one of two racks failed a job with `INSUFFICIENT_WORKERS`. Twenty SIGTERMs of a driver's host in one round failed it with `DRIVER_FAILED`.

**Cause.** A drain took its workers at once from jobs whose plans counted them. The leader could not tell a planned stop from a crash.

**Fix.** A job from before the drain treats the draining workers as up after 3 s without capacity. The drain waits for such a job even if the worker stores nothing. If all workers drain, they host the drivers of accepted jobs. On SIGTERM a worker sends `ResetAttempts` for each of its drivers.

**Cost.** A drain can take longer. A worker with drivers takes up to 1 s longer to stop if no leader answers. A job with `--wait-for-input` may start after a drain has ended, so it uses only the draining workers that hold its blocks.

**Tests.** `ShrinkingClusterTest.drainWaitsForAnAcceptedJobThatNeedsItsWorkers` failed without the fix. `JobLifeCycleTest.countsOnlyUnannouncedRestartsOfADriversHost` fails the job unless the stops are announced; only the script covers the signal itself. Both scripts exit with 0.

**Not shown.** `RetryPolicy` allows a task 10 attempts that end with "The worker restarted". In the simulation, 15 restarts of a task's worker did not fail the job, so that limit is unchanged.
