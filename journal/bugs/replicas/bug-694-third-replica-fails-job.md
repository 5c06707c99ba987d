# Bug 694: Recreated third replicas fail a job after two losses

**Found by** a model tester. It is a regression of the fix of [bug 530](bug-530-stall-drops-third-replica.md), and was never released.

**Symptom.** On 6 machines at input fraction 0.9, an accepted matching with `input-replicas` 3 lost two machines, and failed with `INSUFFICIENT_WORKERS` although its input was intact.

**Cause.** The driver recreated the lost third replicas and never deleted one. They took 3.0 of the remaining 3.6 inputs of capacity, which left no room for the shuffle.

**Fix.** `ThirdReplicaCapacity` repeats the admission for the machines that retain replicas. While the plan's peak does not fit their cap or disks beside three replicas, the driver restores only two.
That is decided before the first copy, so no replica has to be deleted, and a successor needs no history. The target stays three, so the replicas of a returning machine are not surplus.
If the job still stalls at the cap on three or more machines, it waits without `wait-timeout`: it might fit with two replicas, and its failure would delete all three.
Since [bug 1151](bug-1151-third-replicas-block-second.md), a third replica does yield to the missing second replica of another block.

**Failed attempts.** The first fix (4b160ddf) recreated every third replica, and deleted third replicas after a stall: those of the affected blocks after 5 s, and all after 30 s. That gave up a promised replica.
Reserving two machines at admission would refuse jobs that release 4 runs.

**Cost.** The plan is an upper bound, so a block can keep two replicas although the actual rounds leave room for a third. A job that fits only without its intact third replicas waits for a machine.
In the simulation of this case, the job ends without new machines up to a sample of 28% of the input, and waits from 32%. The first fix also ran those.
A job with three replicas scans the workers once more per full pass.

**Tests.** `PromisedReplicaTest`. The four cases of `cappedJobSucceedsAfterTwoLosses` show the bug. The tests of an outage, of the wait and of the replacement fail with the first fix.
