# Bug 1071: Another job's input keeps a result from its third machine

**Found by** a model, while it examined the limits of disk space (K46).

**Symptom.** Two machines had large disks, and a long job's input filled the small disk of the third. A second job was accepted, and failed with `INSUFFICIENT_DISK` after `wait-timeout`, although the large disks were nearly empty.

**Cause.** Admission counts the blocks of unfinished jobs as space that a result can get. But their drivers dropped optional third replicas only if most disks were full, deleted a surplus regardless of disk space, and moved replicas only for their own blocks.

**Fix.** While other jobs are active and full disks leave fewer than three machines with space, a driver drops its optional replicas, from the fullest disks first.
It also moves its accepted input from those disks to any with over twice their free space, and continues until it is the only job.

**Failed attempt.** Dropping the optional replicas alone fixed three machines, but not four with two small disks, which held required replicas.

**Cost.** Such a job loses its optional third replicas and copies a part of its input. Nothing changes while three machines have space.

**What remains of K46.** A driver learns that a disk is full only from its own writes and tasks there. Retained results and shuffle data are not moved. Plans omit manifests, and a network file system is counted once per host.

**Tests.** `ResultSpaceTest.inputOfAnotherJobLeavesRoomForAResult` fails without the fix. On real processes with disks of 3 GiB, 3 GiB and 64 MiB, the second job failed without the fix and succeeded with it, in one run each.
The 1,500 `FULL_DISKS` seeds from 500000 pass.
