# Bug 147: The loss of the worker with many cores fails an accepted job

**Found by** a model tester of the limits.

**Symptom.** Of six workers with equal memory, the one with 32 cores was killed. The job failed while it waited for "the cores for 6 splits". Release 2.0.0 finished it.

**Cause.** A regression: a task runs only on a worker with the heap for its splits, but plans take their splits from the mean core count.

**Fix.** The replan of bug 58, which was not yet in the tested commit, covers every wait for workers. No other change was needed.

**Tests.** `UnequalCoresTest.plansFewerSplitsAfterTheLossOfTheWorkerWithManyCores` fails if `Replanner` is disabled. The tester's script exits with 0.

**Cost.** The job waits 30 s and repeats its rounds.
