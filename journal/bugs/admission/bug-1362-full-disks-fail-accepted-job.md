# Bug 1362: Full disks fail an accepted job (partly open)

**Found by** a model, while it examined the limits of disk space (the rest of K46, after [bug 1071](bug-1071-input-blocks-result-replica.md)).

**Symptom.** Other files, other jobs or retained results filled the disks after a job's acceptance. The job failed with `INSUFFICIENT_DISK` after `wait-timeout`, and its input was deleted, although the source might be gone.

**Cause.** The wait for space had the timeout of a job that has promised nothing, both in `Placement.reportShortage` and in `RetryPolicy`. The failure often freed space that no other job needed.

**Fix.** An accepted job without a result waits for as long as full disks fail its writes, and those failures do not count against a task's budget.
Jobs that hold each other's space would then wait for ever, and so would those that are queued behind a reservation. So `DiskDeadlockResolver` fails one waiting job, the last in queue order,
once two or more jobs are active and none has proceeded for 1.5 times `wait-timeout`. That factor lets a new job that finds the same full disks be refused first.

**Failed attempt.** The leader first chose among the drivers whose latest heartbeat reported the expired wait. A driver does that for 2 s after each failed write, so on real processes the oldest of two jobs failed. A report now counts for half of the timeout.

**Options not built.**

- Admission cannot count files that appear later, and a larger margin would refuse jobs that run today.
- A publication with two replicas would give up a promised one.
- Moving retained results needs a repair mode that deletes an intact replica from a healthy holder. It would help only where the disks are unevenly full.

**Cost.** A job that is alone on disks that stay full ends only by `--timeout` or a cancellation, and its client waits as long. A deadlock lasts 1.5 times `wait-timeout` per failed job, where all of its jobs had one timeout together.
`DriverProgress` has a further component.

**What remains.** The resolver cannot tell whether a failure will free enough, so on disks that stay full, all accepted jobs but one fail in turn.
Nothing moves retained results: `ResultSpaceTest.retainedResultsLeaveRoomForTheResultOfAnAcceptedJob` is expected to fail, because its job waits.

**Tests.** All 12 cases of `DiskWaitTest` fail without the unlimited wait. On real processes with a `wait-timeout` of 15 s, a job survived 60 s with all 4 disks full, and with 2 of them, and then published the right digests. The old code failed it with all 4 full.
Of three such jobs, the newest two failed in turn, and the oldest succeeded once the disks had space.

**Bug 1461,** found by a model tester of the fix of bug 1433, is a case of the open part. A reload from an overwritten source also waits for space, because its digest is unknown until then.
So the leader may fail an intact job instead, and both are lost, as before these fixes. Not tried: letting the leader prefer a job that lacks a block. It has no test of its own.
