# Bug 641: A drain ignores a job that waits for `worker://` parts

**Found by** a model tester.

**Symptom.** The drain ended at once, the worker was removed, and the earlier job succeeded without its parts.

**Cause.** No job with `--wait-for-input` delayed a drain, unless the worker stored its blocks.

**Fix.** Every earlier job with a `worker://` input or side input does. The leader and the driver share `WorkerEligibility.isDrainWaitingFor`, and `cluster status` names the job.

**Cost.** Such a drain lasts as long as the wait.

**Tests.** `InputMonitorTest.jobThatWaitsForWorkerPartsDelaysADrain`. Both variants of the script pass.
