# Bug 172: A result is published on two machines while a third is up

**Found by** the model that [reviewed the changed tests](../../test-review.md). Commit 93069bb1 had weakened the guarantee and `InvariantChecker` together.

**Symptom.** On three machines of which one was degraded, a job succeeded with two replicas of its result. Losing both machines lost it.
The restored check then failed 14 of 1,500 simulated seeds with degraded workers and 3 of 2,000 with random faults, on up to 17 machines.

**Cause.** The driver counted only healthy machines to decide how many replicas are possible. The failing seeds had a second cause: since bug 62,
a driver gave up the third replica after 10 s without room, which a short fault at a tight cap is enough for.

**Fix.**

- With fewer than three healthy machines, a degraded worker is a fallback target. It gets third replicas and no tasks, and commits wait for it.
  It receives at most 8 MiB of a job at a time, so that a slow link does not make all copies time out together.
- It counts as down if the leader reports that its disk fails or hangs, if it does not list its blocks within 5 s, or if a copy fails after 10 s without a successful one.
  The last verdict lasts 5 minutes. Its failed copies are not attributed to their sources.
- A disk hangs only if one call of a probe takes 8 s. On real processes, a disk with 0.5 s per call had counted as hung because its whole probe took 10 s, so the first version of this fix still lost the result.
- A publication waits for room for half of `--wait-timeout`. Other commits still wait 10 s.
- `InvariantChecker` no longer accepts the leader's verdict alone. It allows two replicas only if a machine was not up, or was degraded while its modelled fault prevented every copy:
  a failing or hung disk, a link that delivers no page in time, or a partition.

**Failed attempt.** Counting degraded machines like healthy ones failed jobs with a failing or hung disk, and stalled them with a link of 10 kB/s.

**Cost.** Nothing while three machines are healthy and have room. A simulated job on three machines, which took about 0.45 s, now takes:

| Fault of the third machine | Time | Replicas |
|---|---|---|
| Link loses 10% | 0.6 s | 3 |
| Link of 1.25 MB/s | 2.7 s | 3 |
| Disk operations of 1.5 s | 3.5 s | 3 |
| Failing or hung disk | 0.4 s | 2 |
| Reachable only from the leader | 5.0 s | 2 |
| Link of 10 kB/s | 11.0 s | 2 |

While the third disk stays full, each publication waits 150 s by default instead of 10 s. Release 2.0.0 failed such a job after 300 s.

**What remains.** The check has no exception for lack of room. So it still fails degraded seed 1273, the only one of those 3,500, where a disk hangs for 82 s at input fraction 0.48.
[Bug 258](../admission/bug-258-third-replica-space.md) fixed that later.

**Tests.** `DegradedPublicationTest.publishesThreeReplicas`, `keepsTheResultWhenBothHealthyMachinesLoseTheirDisks` and
`StorageShortageTest.publishesThreeReplicasAfterTheThirdDiskWasFullForHalfAMinute` failed without the fix.

On three real workers, one run each of a small job beside a degraded worker gave these results. After the first, both healthy disks were erased, and the result was downloaded.

| Fault | Time | Replica on the degraded worker |
|---|---|---|
| 0.5 s per disk call | 5.4 s | Yes |
| Link of 512 kbit/s | 5.0 s | Yes |
| Hung disk | 1.1 s | No |
| Unreachable from the other workers | 5.5 s | No |

## Repair

The leader's repair had the same fault: it never copied to a degraded worker. On four real workers, one behind a link of 1 Mbit/s,
three results were not back on three machines 120 s after a holder was killed. Killing the other two holders gave `RESULT_LOST`.

**Fix.** A separate fallback repair copies to a degraded worker what no healthy one takes. One runs at a time, outside the slots of other repairs, with 8 MiB in flight.
It deletes nothing, so the leader can stop it and commit its finished blocks: after 2 minutes, or as soon as the result is due for another repair or a check.
If it finds a listed replica missing, it replaces that on healthy workers first.

**Failed attempt.** The first version yielded only to requested repairs and checks, and consumed pending retries. A drain beside a link of 10 kB/s then missed its test's timeout of 100 s.

**Cost and limits.** The copies load a link or disk that is already slow. A drain does not wait for them, so it can end with two replicas, as before.

**Tests.** Six of the ten cases of `DegradedRepairTest` failed without the fix. On real processes, the results had three replicas within 9 s,
and the job that was checked showed no loss 40 s after the other two holders were killed. Of 1,500 degraded and 1,500 random seeds, only 1273 fails, as before.
