# Bug 173: An upgrade fails a job that larger workers could run

**Found by** a model, from reading the code. It was shown only in the simulation.

**Symptom.** After an upgrade, an accepted job failed with `MEMORY_LIMIT_EXCEEDED` although the workers had enough memory for the new version of its algorithm.

**Cause.** `RecoveryPhase` planned only with the limits in the job's manifests, and a refusal ended the job.

**Fix.** After a refusal it plans for the registered workers, pins the version and logs `ChangeLimits`. A successor that starts between the two entries
gets the same refusal and logs the second one. If no worker fits, the job still fails with the refusal.

**Cost.** One more change of driver for such a job.

**Test.** `AlgorithmUpgradeTest.plansForALargerWorkerIfTheNewVersionRefusesTheStoredLimits` failed without the fix.
