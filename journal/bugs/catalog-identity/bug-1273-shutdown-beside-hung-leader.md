# Bug 1273: SIGTERM while the leader hangs counts as a failure

**Found by** a model tester of the fix of bug 1181. It is the rest of that regression.

**Symptom.** The leader hung while three of five workers got SIGTERM. After a restart without one of the other two, submissions got status 503 in 5 of 6 runs.

**Cause.** A worker gave up its announcement after 1 s, which is less than a failover.

**Fix.** It retries for 8 s, but stops once every coordinator has refused a connection, so the shutdown of a whole cluster does not wait.
A first version kept the 5 s of an ordinary call to the leader, and failed 1 of the script's 9 restarts on overloaded cores.

**Test.** `SurvivorSimulationTest.aShutdownDuringAFailoverIsNoFailure` was an expected failure. `CoordinatorClientTest` covers the early end.

**Cost.** While the coordinators hang, are cut off or lack a quorum, a worker exits 8 s after SIGTERM instead of 1 s.
