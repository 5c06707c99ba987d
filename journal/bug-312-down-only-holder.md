# Bug 312: the job is refused if the only holder is down at the deadline

**Open.** Only the message is fixed.

**Found by** a model tester of the waits for input.

**Symptom.** The only holder of a complete `worker://` export was down or paused at the deadline of `--wait-for-input`. The job got `INPUT_INCOMPLETE` without the documented `wait-timeout`, and the message named another worker. 2.0.0 succeeds.

**Cause.** `InputMonitor.finishProbes` counts the marker as missing if no answering worker has parts, and `checkInput` then refuses the job at the deadline.

**Partial fix.** The status and the refusal also name a worker that is `DOWN`.

**Fix left to try.** While no worker has reported data and one has not answered, keep probing for `wait-timeout` beyond the deadline. That is a worker's setting, so `WorkerMarker` would have to carry it to the leader. Alternatively, release such a job at the deadline: the listing has that timeout, and checks the markers' age itself. Neither was attempted.

**Tests.** `InputMonitorTest.waitsBeyondTheDeadlineForTheOnlyHolder` fails with that refusal, and is marked `@ExpectedToFail`. `namesADownWorkerIfNoOtherHasParts` failed first. The tester's script still exits with 1, and shows the new message.
