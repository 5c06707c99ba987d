# Bug 694: Recreated third replicas fail a job after two losses

**Found by** a model tester. It is a regression of the fix of [bug 530](bug-530-stall-drops-third-replica.md), and was never released.

**Symptom.** On 6 machines at input fraction 0.9, an accepted matching with `input-replicas` 3 lost two machines, and failed with `INSUFFICIENT_WORKERS` although its input was intact.

**Cause.** The driver recreated the lost third replicas and never deleted one. They took 3.0 of the remaining 3.6 inputs of capacity, which left no room for the shuffle.

**Fix.** `CapacityReclaimer` suspends third replicas if the job is stalled and has fewer machines than its acceptance counted, by the leader's verdicts.
After 5 s that applies only to the blocks that have lost a replica, so a short outage deletes no original replica that a block needs for three.
After 30 s, or half of `wait-timeout`, it applies to all blocks: the intact ones may be too many, and a successor driver cannot tell which replicas were recreated.
All blocks need three again once the machines are back or replaced. Manifests keep three.
Reserving two machines at admission was rejected, because it would refuse jobs that release 4 runs.

**Cost.** Such a job stalls before it continues. A healthy job tests one more flag per driver pass.

**Tests.** `PromisedReplicaTest`: five new cases fail without the fix, and a sixth checks that a short outage keeps three replicas.
The tester's script succeeded in 2 of 2 runs, 8 and 9 s after the losses. The scripts of bugs 530 and 555 still pass.
