# Bug 1273: SIGTERM while the leader hangs counts as a failure (open)

**Found by** a model tester of the fix of bug 1181. It is the rest of that regression.

**Symptom.** The leader hung while three of five workers got SIGTERM. After a restart without one of the other two, submissions got status 503 in 5 of 6 runs.

**Cause.** A worker gives up its announcement after 1 s, which is less than a failover.

**Not tried.** Waiting for 5 s would cover a failover, but delay every exit while no coordinator runs.

**Test.** `SurvivorSimulationTest.aShutdownDuringAFailoverIsNoFailure` is expected to fail.
