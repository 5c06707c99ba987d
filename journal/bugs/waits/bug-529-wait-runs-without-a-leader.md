# Bug 529: an accepted job failed while the coordinators waited for a resume

**Found by** a model tester.

**Symptom.** The coordinators and the holders of an input block restarted. `cluster resume` came after `wait-timeout`, and the job failed with `INPUT_LOST`, although every holder ran on an intact disk.

**Cause.** A worker cannot register without a leader, but the surviving driver counted that time. The new leader committed its `FailJob`.

**Fix.** A driver measures waits on a `WaitClock`, which is paused while its host's heartbeats reach no leader, and afterwards for as long again, up to 30 s.
It also drives the remedies of a stall (replans, one zone), the timeouts of full disks and listings, and the retry budget. An exporting job's `RESULT_LOST` had the same cause.
Restarting the timeout at each outage was rejected: one lost heartbeat every five minutes would keep a job waiting forever. An isolated driver still stops after 15 s.

**Tests.** `WaitTimeoutTest.pausesWhileTheClusterHasNoLeader` and `ExportReplicaTest.doesNotCountATimeWithoutALeaderAgainstItsHolders`. The tester's script passes.

**Cost.** After an outage, a stalled job applies its remedies up to 30 s later.
