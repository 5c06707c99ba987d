# Degraded workers

## Problem

At commit 8a89c63, three of 32 workers with a slow disk, a slow link and a lossy link made the night 4.7 to 12 times slower. Read errors on
one worker failed 11 of 16 jobs. All of them showed as `UP`, and each driver had to discover them again.

## Options

| Option | Decision |
|---|---|
| Judge by the times of real reads and copies | No. Their time depends on size, queueing and fairness between jobs. An excluded worker has no traffic, so nothing could readmit it, and a fault before the night is found only by the night |
| Probes of a fixed size, and real calls only as a hint whom to probe | Chosen. One decorator around the RPC client gives the hints, so storage and drivers report nothing |
| Probe every pair | No: quadratic. Six successors on the replica ring give 32 workers in 8 racks about 6 probes per pair of racks, and warm the connections that copies use |
| Find a slow disk by writing | No. A write above the burst allowance of a capped disk, every few seconds, is over 100 GB a day. A direct read of 16 MiB wears nothing |
| Log the state | No. A new leader finds a fault again in seconds, and health never decides an answer. Only the job events are logged |

Each slow signal needs an excuse for load, because a busy disk or link has a high latency too. The excuse is throughput: a disk that moves
25 MiB/s while the probe waits is busy. It is void if workers on the same host are fast, or a fault on one of several local workers would hide
behind their traffic.

## What failed

| Attempt | Observation | Change |
|---|---|---|
| Only move drivers off a degraded worker | With read errors, 15 of 16 jobs were unfinished after 100 s. With a slow disk, one job of a night was | Drivers place no task or block there. The 16 jobs then ended within 6 s |
| Exclude at most a fifth, rounded down | Of 8 workers, the second and third with a deleted directory stayed in use | Round up, and allow a third for workers that cannot work at all |
| Send the far side of a broken path in the list of suspects | The prober stops probing suspects, so the evidence vanished and the path was readmitted | A list of its own |
| On busy cores, count only transfers of 0.5 s | A 100 Mbit/s link stayed `UP`, with 1.5 MiB in 122 ms against 7 ms | Also count 16 times the median. It was then found in 7 s |
| Retransmissions alone show a lossy link | Beside one 10 Mbit/s link, two healthy workers were excluded: their packets to it were dropped, 5% to 11% of all | No finding while a peer receives slowly from several workers |
| Probe sizes that follow `--memory` | Workers of 256 MiB missed an 8 Mbit/s link in the simulation, although each had a machine to itself | The size depends on how many workers share a host |
| One probe interval for every cluster | The probes cost a 256 MiB worker 9 ms of CPU per second, which would be 3 cores for 1,000 local workers at 3 s | The interval grows with the workers per host |

A degraded worker is not treated as suspect by readers. Suspects get short timeouts, and a slow worker may hold the only copy of a block.

For two racks that are cut, drivers avoid both. Avoiding one is not enough, because its `worker://` parts are still loaded there, and tasks on the
other could not read that output.

## Local measurements

All on one shared 32-core machine with a load average of 20 to 80, one run each, so the times are only indications.

| Case | Result |
|---|---|
| Time to `DEGRADED`, 8 workers of 6 GiB in network namespaces | 7 s at 100 Mbit/s; 5 s and 7 s at 10 Mbit/s |
| A hung or slow disk, 8 local workers | Declared when the probe had taken 2.8 s |
| 20 healthy nights of 0.9 GB on 32 local workers with TLS | No worker excluded, no path reported |
| Simulation: 20 of 2,000 workers, six kinds of fault | Exactly those are excluded within 15 s. A job then takes 3,389 ms against 3,256 ms |
| Simulation: 1,000 seeds of the degraded scenario | No invariant fails, and every job succeeds |

## On 32 real machines

Commit d0a0b79, 3 cores and one 6 GiB worker per machine, 8 racks, TLS, a tunnelled network. The night is the 46 GB `fleet` night (seed 90217) as
384 `worker://` parts with two copies, timed from the start of `winnow batch`. A fault in the middle starts 4 s in; the next night runs with it in place.
All 17 nights had identical digests, and every job succeeded. The first two nights took 24.8 and 19.6 s; ratios are to the median of the later healthy ones.

| Fault | Seconds | Worst ratio | Target | At 8a89c63, before submission |
|---|---|---|---|---|
| None | 15.6, 15.3, 17.5 | | | |
| A 5 MiB/s disk, a 100 Mbit/s link and 10% loss, before | 19.5, 20.8, 18.7 | 1.33 | 1.25 | 4.7-12 |
| The same in the middle | 23.5, 27.3, 21.0 | 1.75 | 1.5 | |
| Two racks cut, before | 21.0, 23.3 | 1.49 | 1.5 | 5 or more, with refusals |
| Two racks cut, in the middle | 26.4, 29.6 | 1.90 | 1.5 | |
| 10% loss alone, before; in the middle | 20.7; 17.4 | 1.33 | 1.25 | 1.3-1.5 |

So most targets are missed, and only the three faults together have three runs. A slow disk or link alone was not measured. In the second night with
cut racks in the middle, two workers of the previous row were still excluded at its start. No healthy worker was excluded.

| Fault | Seconds until it was reported |
|---|---|
| Slow disk | 2.2, 3.1, 3.0 |
| Cut racks | 4.8, 4.4 |
| 100 Mbit/s link | 16, 20, 19 |
| 10% loss | Never |

The link was found only near the end of the night, and once readmitted during the next. Its peers carried more than 20 MB/s, which excused its slow
transfers too. Now a transfer of 0.5 s counts against the end that has little traffic, and a transfer below the rate is no sign of recovery. After a cut ended, the
probes still in flight were reported as broken pairs for 0.3 s, which is now suppressed. These changes are tested in the simulation, but not measured on real machines.

The lossy machine retransmitted 0.3% to 0.6% of its segments, and a healthy one up to 0.3%: the counter includes the tunnel's own segments, which are far more. Per-connection
counters would separate them, but Java does not expose those.

With cut racks, a quarter of the fleet is unused, which alone explains 1.33. In the middle, a moved driver also loads its input again.

In two healthy nights on 160 machines, one and three workers were excluded for transfers of 98 to 170 ms, against about 30 ms. The three were idle, near the end of a heavy night, so
these were probably wrong findings. A worker that has carried 20 MB/s within 5 minutes is now judged only by transfers of 0.5 s; this too is tested only in the simulation.
The first one sent about 10 MB/s while tasks waited for its blocks, so it may really have been slow.
Its exclusion cost 13 s, because its blocks were then read over that link, and not scanned in place.

## Where those nights lost their time

Two further runs on 32 machines logged every attempt and every slow probe. Each figure is one night. [broken-paths](broken-paths.md) and [packet-loss](packet-loss.md) cover those two faults.

| Observation | Cause | Change | By itself |
|---|---|---|---|
| A 100 Mbit/s link was found after 13 and 22 s, although 8 transfers had taken 0.6 to 2 s within 7 s | The saturated link delayed its heartbeats, and silence excused probes as if the process were paused. Its received bytes were counted at each header, so aborted reads looked like traffic | Only a stall that the worker measures itself excuses its transfers. Bytes count when they arrive, and only half the median traffic is an excuse | Found after 5.5 and 5.2 s |
| Two scans waited 6 and 10 s for input that had already been recomputed | They began to read before the worker was degraded, and only a change to `DEGRADED` marked readers for a duplicate | Any rerun marks them | The two largest jobs ended after 19.7 s, not 27.9 s, together with the previous row |
| Healthy nights skipped two healthy workers | Their checksums were 1 s late. Their parts' other holders then loaded twice as much, which took 2 to 3 s longer | A healthy worker gets three times as long for its checksums, and a degraded one none | No healthy worker was skipped |
| A job whose only part had a copy on a hung worker waited until the fault ended | Without a second copy in the lists, the worker seemed to have parts of its own | A degraded worker is skipped all the same, if `--min-records` can prove that | 26 s before; tested in the simulation |

### Moving drivers

A move discards a load, so I let a driver stay until its next commit. That was wrong for a slow link. Tasks of a small job waited 13 s for their quotas, and the largest matching's driver was
replaced as unresponsive 5 s later anyway, so it ended after 25 s. Only a slow disk and moderate loss now defer the move.

### Loading the other holder's parts elsewhere

The generator puts the two copies of each part on a fixed pair of machines. So the partner of a degraded worker loads twice its share, and the night waits for it, most of all when it is one of the slow machines.
I estimated that sending a part costs half the CPU of loading it, and let up to four tasks per job and holder read from a holder that was far behind (commit b3759c09).

| 54 MB tasks of the largest forest | On the holder | Remote |
|---|---|---|
| Two holders, without the policy | 0.6 to 1.2 s | |
| The same two, each sending 9 of its 24 parts | 1.8 and 3.1 s | 3.0 and 3.8 s |

The tunnel and TLS run at a higher priority than tasks, and took more from the holder than the remote tasks gained. Healthy nights took 15.9 and 16.7 s with the policy, and 15.8 and 14.2 s without.
It is removed. A network card that costs no CPU might reverse this. The partner is now spared the replicas of other workers instead, which was not measured by itself.

Not tried: letting a worker with a bad link load some of its own parts. At 100 Mbit/s that could take about a tenth of the pair's work, and it would saturate the link again.

## The whole table

Commit 00ea8abc, with the night and the machines as above, on three independent clusters of 32 machines that each ran every row once. A fault in the middle starts 3 s after `winnow batch`,
and the next night runs with it still in place. Ratios are to the median of that cluster's six healthy nights in between: 14.6, 15.0 and 16.4 s, of 12.7 to 16.7 s. All 68 nights had 40 successful jobs,
and each cluster's digests were identical. Hangs and read errors came from a preloaded library, for the data directory and the input.

| Fault | Before, in seconds | Worst | In the middle | Worst | Target | Longest time to the verdict |
|---|---|---|---|---|---|---|
| A 5 MiB/s disk | 16.1, 16.1, 15.9 | 1.10 | 16.7, 17.3, 16.7 | 1.15 | 1.25 | 4.7 s |
| A 100 Mbit/s link | 14.3, 15.7, 15.5 | 1.05 | 18.1, 17.9, 16.2 | 1.23 | 1.25 | 7.6 s |
| 10% loss | 14.3, 17.9, 15.2 | 1.20 | 14.7, 15.5, 15.0 | 1.03 | 1.25 | 9.5 s |
| Those three at once | 16.7, 16.7, 18.0 | 1.15 | 21.0, 18.5, 17.6 | 1.44 | 1.25; 1.5 in the middle | As above |
| Two racks cut | 15.9, 16.0, 16.3 | 1.09 | 14.5, 16.1, 16.4 | 1.08 | 1.5 | 4.9 s |
| A hung disk | 14.9, 18.4, 16.0 | 1.23 | 14.5, 18.6, 14.5 | 1.24 | 1.25 | 4.4 s |
| Read errors | 13.4, 14.2, 15.0 | 0.95 | 16.1, 15.8, 18.3 | 1.11 | 1.25 | 2.5 s |

Every ratio meets its target, several by less than the spread of the healthy nights. A degraded worker whose partner is one of the slowest machines could miss it.
A slow link was named as lossy in 3 of 6 cases, because its full queue drops a third of the packets before three transfers have ended.

No healthy worker was excluded, in the 42 nights with faults or in the 26 healthy ones. Two of those ran beside a busy loop on every core, at the tasks' priority, and took 20.6 and 21.6 s.

Healthy nights are not shown to be as fast as at 8a89c63. After a restart, two of the clusters took 18.1 and 22.7 s for their first night with that commit, and 13.9 and 15.2 s for the second.
With 00ea8abc they had taken 19.0 and 22.2 s, then 15.1 and 15.9 s. The likely cause is not the probes: loading now waits 1.5 to 3 s for the checksums of both copies of each part, which 8a89c63 did not compare.
