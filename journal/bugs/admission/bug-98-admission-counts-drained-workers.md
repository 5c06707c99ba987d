# Bug 98: Admission counts drained workers that were stopped

**Found by** a model tester.

**Symptom.** A job was accepted for machines that had been drained and stopped, and then failed with `INSUFFICIENT_WORKERS`.

**Cause.** Drivers saw such a worker only as `DOWN`, like one that is expected to return.

**Fix.** `WorkerInfo.drainJobId` marks a drain in every state, and `MemoryTiers` omits those workers.

**Tests.** `ShrinkingClusterTest.doesNotWaitForDrainedWorkersThatAreDown` failed without the fix. The original script no longer exists.
