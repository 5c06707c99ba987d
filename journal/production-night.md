# The production night

## Setup

160 machines of 3 cores in 20 racks, one worker of 6 GiB each, TLS, input fraction 0.125, and 1,920 parts with one copy. Every night
started with new processes and an empty page cache. Each figure is one run.

## Runs

| Commit | Seed | Seconds | Finding |
|---|---|---|---|
| 596541e | 4471 | 106.7 | The forest has the digest of the separate solver's. Its 8 prefix ranges were unbalanced (msf-parallel-merges.md) |
| 48acfb04 | 7729 | 69.5 | Three workers were reported degraded without an injected fault; 35a25e35 changed the rule |
| 8a89c63 | 7729 | 203.1 | Accepted after 82.8 s |
| 06c12bd0 | 7729 | 84.1 | `filter` took 18.6 s, not 9 s. All 40 results were verified |
| 8a89c63 | 7729 | 170.6 | Accepted after 71.8 s. The verifier ran on the client at idle priority |
| 72404116 | 7729 | 68.1 | The verifier was still running |

The ratio of the medians is 2.7, against a target of 3. The new runs are of three commits, so they are no series of one build.

In the slow `filter`, one scan of 1.85 GB ran away from its input's writer, at about 100 MB/s, and so did its duplicate. 72404116 gives such a scan an optional
attempt on the writer once that has a free slot. The next `filter` took 8.4 s, but one run cannot show that this change was the reason.

## Faults

At 72404116 the leader was killed at 5 s, a worker that had received 1.3 GB for a prefix range was killed at 30 s and restarted, and a rack was lost at 35 s, just after acceptance.
The night took 111.7 s with identical digests. Round 1 ended at 72 s instead of 44 s, and `filter` took 27 s instead of 8 s. I did not
collect that driver's log. The likely causes are a range that started again and scans that read remote replicas.

A first attempt measured nothing: my fault script matched a metric's help line and killed all three coordinators.

## Three degraded machines

One disk was limited to 5 MiB/s, one link to 100 Mbit/s, and one link lost 10% of its packets. The first two were reported after 1.7 and 8.3 s; the third never was.
The experiment was badly designed, because each part had one copy. The slow disk held 5 GB, which takes about 1,000 s to read, so I removed its limit at 104 s.
The slow link needs about 150 s for the second replica of its 1.85 GB. The forest was accepted at 187 s, and ended after the client's timeout of 200 s. All 40 digests were unchanged.
A useful run needs two copies of each part.

## What limits the night

| Step | Seconds at 48acfb04 | Lower bound, derived | Next attempt |
|---|---|---|---|
| Prefix reduce | 23 | About 7 s to receive 2 GB at 300 MB/s, and 12 to 15 s for the highest range's union-find | Fewer edges in the highest range |
| Loading | 18 | | |
| Digest and download | 13 | 3 GB at the client disk's 217 to 413 MB/s is 7 to 14 s | Download while hashing |
| `filter` | 9 | The median task takes 5 s | Split the slowest scans |

## Smaller runs

A fifth of the night on 32 machines took 60.6 s at 8a89c63, 73.5 s at 266253c, 57.8 s at 6820fc9 and 46.5 s at 996eaa2.

## Second series

Seed 8123, on other machines. loading.md, msf-range-tasks.md, early-digest.md and fault-recovery.md have the changes. The runs are in their order.

| Commit | Night | Seconds | Forest accepted | Slowest load, first scan, range, `filter` scan |
|---|---|---|---|---|
| a3e11900 | Healthy; all 40 results verified | 51.6 | 35.7 | 14.8, 5.6, 18.4, 3.6 |
| 8a89c63 | Healthy | 183.1 | 71.3 | |
| a3e11900 | Healthy; no debug log, so its extra time is not explained | 65.4 | 38.3 | |
| 8a89c63 | Healthy | 167.1 | 73.2 | |
| a3e11900 | Faults | 95.7 | 53.7 | 17.1, 26.0, 19.4, 20.8 |
| a3e11900 | Healthy | 53.9 | 45.6 | 17.0, 6.2, 17.6, 4.3 |
| 8a89c63 | Healthy | 173.2 | 79.3 | |
| a3e11900 | Two copies of each part | 85.2 | 49.1 | `filter` 28.2 |
| a3e11900 | The same cluster's next night, with three degraded machines | 76.0 | 42.5 | `filter` 18.0 |
| 6e32f4c5 | Faults | 86.6 | 43.1 | 23.5, 9.8, 21.5, 14.6 |

- **A new leader displaced a third of the scans.** Its one core was saturated for over 20 s after the failover. 61 of the 160 first scans then started away from their input or ended late,
  most likely because it reported their workers as late. Drivers now ignore a leader that suspects many workers at once, and in the next run the 90th percentile of those scans ended after 3 s instead of 16 s.
  A leader of one core is 70% busy with 1,000 heartbeats per second even without a fault.
- **The faults still cost 33 s.** The lost rack's scans are remote and take 11 to 15 s instead of 2 s (fault-recovery.md). The highest range ended 9 s after the others. No merge failed for a lost input.
  The rest was the driver's host, which loaded its own parts until 23.5 s, against 14.3 s for the median machine.
- **The driver's host is among the last to load in every logged run,** because the driver and its messages outrank its own tasks. With one copy nobody else can load its parts.
- **Two copies make the healthy night slower.** One `filter` scan took 28 s, and 18 s in the next night. I have no log of either. A guess is that fast machines load more
  than their share, and that equal scans then read the excess remotely.
- **Start-up is slower.** The slowest of 160 workers registered after 41 to 113 s, against 24 to 35 s at 8a89c63, because the warm-up is longer.
- **The night on 320 machines measured nothing.** One machine was lost for good during start-up, with the only copy of its parts, so the night could not finish.
  My script waited for that worker instead of generating the parts again, and the budget allowed no second run.

| Step | Seconds | Lower bound, derived | Next attempt |
|---|---|---|---|
| Prefix reduce | 18 | 10 s of CPU for a high range on an idle machine | Send a merge machine's own copies before or after its range |
| Load and first scan | 22 | 11 s, which the median machine takes | Put the driver on a fast machine, or on one without parts |
| Acceptance | 36 | 9 s to load, 2 s to scan, and 13 s to exchange 1.85 GB at the measured 145 MB/s | Fewer bytes per edge |
| Download | 5 | 2.6 s of SHA-256 | |
