# Bug 1344: A slow restart of the whole cluster fails accepted jobs

**Found by** a model tester.

**Symptom.** All nodes were stopped after a job's acceptance, and its source was deleted. The coordinators and 2 of 8 workers started, and the others over `wait-timeout` later.
The job failed with `INPUT_LOST`, and the returning workers deleted its intact replicas.

**Cause.** As in bug 529, a driver took workers that could not have registered yet for lost ones. Its clock paused only without a leader, and nothing told it that the restart was still in progress.

**Fix.** The leader's view carries the time since workers were last returning (`RestartTracker`): since the last first registration after the restart, or 0 while the registration quorum is missing, for up to an hour of a term.
A wait ends an accepted job only once that time exceeds `wait-timeout` too.

**Options not built.** Pausing the wait clock would also delay new plans and the other remedies of a stall. Assigning no driver before the quorum would hold up jobs that can finish on the workers that are up.

**Cost.** If most workers never return, a job that cannot proceed fails after an hour and a `wait-timeout`, and later if the leader changes. `ViewUpdate` has a further component.

**Limit.** Once the quorum is reached, a worker that starts over `wait-timeout` after the previous one cannot be told from a lost one. docs/maintenance.md says to start the coordinators last in that case.

**Tests.** `StaggeredRestartSimulationTest.jobSucceedsOnceTheLateWorkersHaveStarted` and `WaitTimeoutTest.waitsWhileWorkersReturnFromARestart` fail without the fix.
The tester's script passes, as does a variant with SIGKILL, an input fraction of 0.85, and workers that start in four groups over 105 s, with a `wait-timeout` of 20 s.
