# Bug 1433: A reload on full disks fails the job with `INPUT_LOST`

**Found by** a model tester.

**Symptom.** All disks were full, both holders of an input block died, and the driver was replaced. The job failed after `wait-timeout` although its source was intact, and no message named the disks.

**Cause.** The wait for a lost block takes precedence over the unlimited wait for space ([bug 1362](../admission/bug-1362-full-disks-fail-accepted-job.md)), also while the block's reload lacks only space.

**Fix.** While a reload is in progress, each write that fails on a full disk postpones the timeout, and the status names the disks. Without a source no reload starts, so that job still ends.

**Cost.** A job whose source has changed learns that only once its reload has space.

**Tests.** `WaitTimeoutTest.lostBlockWaitsForDiskSpaceOnlyIfItCanBeReloaded` fails without the fix. The tester's script passes.
