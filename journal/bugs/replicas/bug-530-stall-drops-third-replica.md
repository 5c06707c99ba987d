# Bug 530: A stall drops the third replica of `input-replicas` 3

**Found by** a model tester.

**Symptom.** After full disks or a short cut, the input had two replicas for good, so two later failures destroyed the job. This was the known issue K2.

**Cause.** `CapacityReclaimer` reduced the input to two replicas after a stall. Without a cap, `Placement.isAtCap` was true for any worker with a record, so every shortage counted as one.

**Fix.** The count of the acceptance is never reduced, and `isAtCap` is false without a cap. Four other places forgot the third replica too.
`cluster check` required only two. The repair of the third waited for up to a minute behind other jobs. A new plan did not count it. A successor took the count from the cluster's present setting instead of the accepted limits.

**Cost.** A job that fits the remaining disks only with two replicas now fails after `wait-timeout`. [Bug 694](bug-694-third-replica-fails-job.md) covers the jobs that have lost machines.

**Tests.** `PromisedReplicaTest`: the stall, the check and the successor fail without the fix. Both scripts pass.
