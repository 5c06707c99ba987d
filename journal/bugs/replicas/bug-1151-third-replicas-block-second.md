# Bug 1151: Third replicas leave no room for second ones

**Found by** a model tester.

**Symptom.** A k-means job with `input-replicas` 3 on 8 machines at input fraction 0.485 lost three machines, 25 s apart. Then 18 input blocks stayed at one replica while 30 had three.
A fourth loss destroyed 5 blocks. With `input-replicas` 2, the same losses destroyed none.

**Cause.** Since [bug 530](bug-530-stall-drops-third-replica.md) and [bug 694](bug-694-third-replica-fails-job.md), nothing deleted a promised third replica, so the intact ones filled the cap. Full disks had the same effect.

**Fix.** The third replica exists so that the input survives, so it yields in one case. If a committed input or manifest block has lacked its second replica for 20 s and no worker has room,
`ThirdReplicaEvictor` deletes third replicas on one machine until that block fits. `SurplusDeleter` first verifies the two replicas that remain, which keep their two zones.
The evicted blocks keep a target of three, so they are restored like those that lost a machine.

- A manifest that is still being stored evicts nothing, or a stall on full disks alone would cost third replicas.
- A disk that other files fill may gain no space. It gets no second eviction before a write has succeeded on it.
- Recomputable output yields first as far as it did before: a stall discards unplanned blocks at once, and later stages after 5 s. The output of the first incomplete stage and the round output that it reads stay.
  Discarding those too was considered and not tried. The job would repeat its rounds, and then lack the same room again.

**Failed attempt.** A delay of 30 s coincided with the new plan of a stalled job. The successor driver started the delay again, so the blocks had one replica for 60 s.

**Cost.** A block can stay at one replica for 20 s, and again after each change of driver. An outage of two machines that lasts longer can cost other blocks their third replica until the machines return.
A running attempt can take the freed room before the copy does, which costs another eviction. A healthy driver scans its replication queues once per tick.

**Tests.** `PromisedReplicaTest`: both cases of `thirdReplicasAreEvictedForMissingSecondReplicas` and the case of full disks fail without the fix. Two more cases bound the evictions in a short outage and on disks that stay full.
On real processes, the tester's script lost no block in 2 of 2 runs, one of them with the delay of 30 s. All blocks had three replicas again 25 s after new machines had joined. The scripts of bugs 526, 527, 530 and 555 pass.
