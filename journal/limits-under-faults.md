# Concurrent nights under faults on 1,000 workers

## Questions for real machines

One machine cannot run 1,000 workers with their warm-up, and has neither racks nor relays at their real size. So 125 machines of 2 cores, with eight workers of 256 MiB on each, in 16 racks and 3 zones, answer these:

1. Does any of 1,000 workers exit without a cause, now that a node ends with any of its service threads (bug 550)?
2. Why did 106 attempts fail in ten concurrent nights without a fault?
3. Do concurrent nights end with equal digests, no exit and no peak above a cap while the leader is killed, a rack is cut off and a zone loses power? So far, only single nights had faults at this size.
4. Does a night end under continuous restarts, for which drivers of over 600 workers never copied their shuffle data?

## Results

The code was 5993ca0e with the fix of suspicion 10, and ran the 46 GB night with seed 90417, TLS and input fraction 0.02. Each row is one run. Four workers share a core, so the times are longer than in the benchmarks.

| Run | Seconds | Failed attempts | Lost outputs |
|---|---|---|---|
| One night; a second | 36.1; 26.4 | 0 | 0 |
| Ten nights at once, without a fault | 190.5 to 194.4 | 739 | 562 |
| Five at once. The leader is killed at about 23 s, a rack is cut off from 28 to 88 s, and a zone of 320 workers is killed at 45 s and started at 80 s | 130.8 to 139.1 | 830 | 1,836 |
| One night, with a rack of 64 workers cut off from its 9th second for a minute | 41.0 | 28 | 55 |
| One night, after that rack's return | 29.1 | 1 | 7 |

- All 19 nights exited with 0, had the same 40 digests, and reported no peak above a cap. The results were not checked by a separate solver.
- No node exited without being killed, and no log has an error or an uncaught exception. The highest `VmHWM` of a worker was 233 MiB.
- The cut cost 11.9 or 14.6 s, by the night after or before it.
- Two further nights at once ran under 742 restarts in 173 s, and ended within about 100 s. Their reports were lost with the client's files, except that one had the same digests and no peak above a cap. All blocks had their replicas again within a minute.
- Without a fault, the ten nights replaced 19 drivers as unresponsive. So overload makes live workers look lost, which explains the failed attempts (K35).

The cluster cost 78 core-hours.

## Why live workers looked lost (K35)

**Worker processes all over the fleet really stalled, probably in garbage collections.** In the logs of the ten nights without a fault:

- The leader's direct probe of 1 s failed 238 times while the next one, through a follower, succeeded. That hit 177 workers on 89 of the 125 machines, throughout the run.
- The 19 unresponsive hosts were 19 different workers on 15 machines. In three cases, another worker of the same machine logged in the last 2 s of the silence.
- The leader did not change, and no worker was declared down.

Those nodes had no collector log, so the cause comes from a smaller copy: 8 warmed workers of 256 MiB on 2 cores, with four nights of 457 MB at once. Each row is one run.

| Workers | Median runnable threads | Safepoints over 0.5 s; over 1 s | Longest |
|---|---|---|---|
| In one session, and so one scheduler autogroup | 38 | 25; 8 | 1.49 s |
| Each in its own session | 55 | 3; 0 | 0.63 s |

The longest pauses were full collections, and the growth of the code cache started all 33 of those in the first run. One takes about 40 ms on an idle core, but its single thread competes with the threads of all other workers.
That run repeated 4 tasks for unavailable output, and replaced no driver. A JVM answers nothing during such a pause, so no timeout can tell it from a failure.

Nothing was changed. A higher `SweeperThreshold` would make those collections rarer; [night-cpu.md](night-cpu.md) has the variants with it that were rejected, and it was not tried against these pauses.

## On one machine

- With the three test properties of [testing](../docs/testing.md#fault-campaigns), 16 fault schedules in four campaigns had no violation. They covered `worker://` parts, a cap with zones, and S3 exports.
- At e31c7b01, a night of 40 jobs at scale 0.05 ran on 15 workers in 3 zones. With 30 jobs unfinished, four of a zone's five workers, two hosts of drivers (one of them that zone's last worker) and the client were killed, and one job was cancelled.
  `batch --retry-failed` then gave the 40 files of the healthy night, and `verify-batch` accepted them.
