# Bug 533: a job failed with `INPUT_LOST` beside its intact source

**Found by** a model tester.

**Symptom.** A lost input block was never reloaded if the source was absent for a few seconds, or if the job had once stalled.

**Cause.** Any failed listing or reload abandoned the task for good. After a stall only the earliest incomplete stage could start tasks, and the listing belonged to no stage.

**Fix.** The source is listed every 5 s while the job waits, and the status gives the last failure. Files with another digest are read again only once their size, version or holders change.
The listing is exempt from the order of stages. The suggested stage index 0 was rejected, because a stall during a listing would then discard the output of every later stage.

Retries must not keep the job alive, so a reload's listing is no progress. A reload's writes still are, so none starts later than `wait-timeout` after the first has failed.

**Tests.** `WaitTimeoutTest`: the three `reloads...` tests fail without the fix, and two more show that the wait ends. Both scripts pass.

**Cost.** One listing per 5 s of such a wait. With a source that keeps changing, the job fails after up to twice `wait-timeout`.
