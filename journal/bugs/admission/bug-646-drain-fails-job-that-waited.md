# Bug 646: A drain fails an accepted job that had waited for its input

**Found by** a model tester.

**Symptom.** The job was planned for the memory of one large worker, which was drained before it stored a block. The job failed although that worker ran.

**Cause.** That of [bug 641](bug-641-drain-ignores-waiting-job.md): the rule asked whether the job had a wait, not whether it had ended.

**Fix.** The catalog records the time of a drain, and a job whose wait had ended by then delays it and may use the worker. `WorkerEntry` and `WorkerInfo` have one more stored component, which is 0 for an older drain.

**Tests.** `InputMonitorTest.jobWhoseWaitHasEndedDelaysADrain`. The script passes.
