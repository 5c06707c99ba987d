# Bug 258: A result is published on two machines while a healthy third has no room

**Found by** the simulation's strict check, on degraded seed 1273. The fix of [bug 62](bug-62-needless-room.md) had weakened the guarantee.

**Symptom.** After half of the wait timeout without room on a third machine, a job succeeded with two replicas of its result.

**Cause.** Admission ensured space on two machines only. Bug 62 made the publication fit that, instead of making admission fit the publication.

**Fix.**

- A publication never does without a third replica for lack of room. Commits of rounds still do after 10 s, because they free space.
- Each plan bounds the size of its result. Before acceptance, the leader checks that this fits on three machines, beside the published results and those of the other admitted jobs.
  A job queues if it fits without the latter. Otherwise it waits for the wait timeout, and is then refused.

**Cost.** On three machines of which one is full, jobs are refused until space is freed or that worker is drained. A small job makes one more call to the leader, which logs nothing for it.

**Limits.** As in 2.0.0, an accepted job fails if its third replica finds no room for the wait timeout. That takes a disk that fills or a machine that fails after the acceptance,
or a new leader, which forgets the space promised to results. Bugs 273, 281 and 282 corrected the estimates.

**Tests.** `StorageShortageTest.refusesAJobWhileTheThirdDiskIsFull`, `commitsRoundsButNoResultWhileTheThirdDiskIsFull` and two cases of `DiskQueueTest` failed with the fix disabled.
They replace `publishesTwoReplicasWhileTheThirdDiskIsFull`, which exempted the full worker from the check. Seeds 900 to 1499 pass in the random, full-disk and degraded scenarios.

**Script.** Both scripts of bug 62 exit with 0.
