# K36: `cluster up` waits five minutes for a resume

**Found by** the review of the restart protocol.

**Symptom.** `cluster up` printed the necessary `cluster resume` or `cluster recover`, and then waited until its timeout.

**Cause.** It treated every outage as temporary.

**Fix.** `LocalCluster.awaitReadiness` fails once all coordinators have been reachable and have named such a command for 3 s, or the leader has rejected a worker for that long. The nodes keep running, so the command can follow. A restore is exempt, because it passes through such a state.

**Test.** `ResumeIT.clusterUpExitsWithTheCommandThatTheClusterNeeds` replaces the test that expected the wait.

**Cost.** A start that takes over 3 s makes one more request per poll.
