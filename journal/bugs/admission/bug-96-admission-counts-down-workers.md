# Bug 96: Admission counts workers that are down

**Found by** a model tester.

**Symptom.** A job was accepted, and then failed with `INSUFFICIENT_WORKERS` because the live workers could not run it.

**Cause.** Admission counted the storage and the task memory of workers that were down, so that a passing failure would refuse no job.

**Fix.** `Acceptance` plans for the workers that are up. If the job fits only with the others, it stays `LOADING` and waits for them.

**Cost.** A job that would have fitted in practice, because its bounds are loose, can now be refused while workers are down.

**Tests.** `ShrinkingClusterTest.refusesAJobThatNeedsWorkersThatStayDown` and `acceptsAJobOnceTheWorkersThatItNeedsReturn` failed without the fix. The original script no longer exists.
