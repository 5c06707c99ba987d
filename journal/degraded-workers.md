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
