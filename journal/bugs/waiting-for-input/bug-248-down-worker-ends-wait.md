# Bug 248: a down worker refuses a job long before its wait expires

**Found by** a model tester of the inputs and answers.

**Symptom.** The last worker without a marker was down for longer than `wait-timeout`. The `worker://` job was refused, with almost an hour of `--wait-for-input` left.

**Cause.** The leader probed only the workers that were up, so it released the job, and the listing's timeout was final.

**Fix.** The leader keeps the job waiting while a worker is down, and repeats a refused probe up to four times, because the failure detector is slower. With `--min-records`, or after the deadline, the listing still decides. Its timeout now returns the job to the wait.

**Tests.** `InputMonitorTest.waitsForADownWorkerWithoutStartingTheJobsTimeout` and `MergedListingTest.waitsAgainIfAWorkerDiesDuringTheListing` failed first. The tester's script exits with 0.

**Cost.** If the worker never returns, the refusal comes up to `wait-timeout` after the deadline.
