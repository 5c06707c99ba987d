# Bug 312: the job is refused if the only holder is down at the deadline

**Found by** a model tester of the waits for input.

**Symptom.** The only holder of a complete `worker://` export was down or paused at the deadline of `--wait-for-input`. The job got `INPUT_INCOMPLETE` without the documented `wait-timeout`, and the message named another worker. 2.0.0 succeeds.

**Cause.** `InputMonitor.finishProbes` counts the marker as missing if no answering worker has parts, and `checkInput` then refuses the job at the deadline.

**Fix.** While no worker has reported data and one has not answered, the leader keeps probing for `wait-timeout` beyond the deadline, and names that worker. `WorkerMarker` carries the setting. While all workers are down, the same applies to shared inputs, with the default of 5 minutes. Releasing the job to the listing was rejected, because the listing compares old markers with the parts' times, which a copy may preserve.

**Tests.** `InputMonitorTest.waitsBeyondTheDeadlineForTheOnlyHolder`, `waitsBeyondTheDeadlineWhileAllWorkersAreDown` and `namesADownWorkerIfNoOtherHasParts` failed first. The tester's script exits with 0. On a cluster, a directory, a glob and a file succeeded after a pause of the holder, and old markers on the other workers were still refused.

**Cost.** With a worker down, a missing export is refused `wait-timeout` later: after 35 s with a wait of 5 s and a timeout of 30 s.
