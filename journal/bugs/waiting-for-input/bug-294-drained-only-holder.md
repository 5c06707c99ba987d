# Bug 294: a complete export on a drained worker never ends the wait

**Found by** a model tester of the inputs and answers.

**Symptom.** The only holder of a `worker://` input was drained but running. The job was refused at its deadline, and the message named another worker.

**Cause.** The fix of bug 181 requires a part among the probed workers, and the leader probed only those that were `UP`. Nor did it probe a holder again that had once failed to answer.

**Fix.** While no worker has reported data, the leader also probes the draining workers and those that did not answer.

**Tests.** `InputMonitorTest.findsThePartsOfADrainedWorker` and `probesTheOnlyHolderAgainAfterItDidNotAnswer` failed first. The tester's script exits with 0.

**Cost.** While no worker has reported data, one that hangs but counts as running delays each round of probes by up to 10 s.
