# The time that a fault costs

[Adoption](adoption.md) keeps the survivors' work. This entry is about the waits that remained. The targets are 1.25 times the healthy night with three faults, and 1.5 times a forest's time with a kill every 2 s.

## Waits that were removed

| Wait | Change | Evidence |
|---|---|---|
| With one copy per part, a successor waited for the failed host's listing | `RecordedLists` puts the lists of the host's machine and rack into the plan record. The logged checksum confirms them. | Real nodes in virtual time: a killed host adds 1.4 s, even if it never returns |
| A reader waited 2 s for each silent worker in turn, and reruns began with its report | It gets all new locations at once, and reruns start when a holder is silent | A silent rack of 3 during a reduce adds 2.0 s. The worst moment adds 3.1 s instead of 4.0. |
| Only the next stage noticed lost output | `LostOutputMonitor` reruns it within its own stage | `SlowWorkerTest` |
| A successor sent a writer's deferred copies to one peer | It fills the links to all peers of the cell | A model of 80 workers with 70 MB/s per pair: acceptance at 33 s instead of 50 s |
| Each pass of the replicator read its whole backlog | A pass is bounded | The successor's CPU time on 48 modelled workers: 0.7 s instead of 7.7 s |
| Overload delayed the probe of a killed host | A driver's host is probed after 300 ms of lateness in any case. Only a refusal acts on that. | It had taken 1.9 s on 160 machines; `OverloadTest` |

`FaultTimeSimulationTest` bounds the first two.

## The production night

On 160 machines at b0ca2f27, before the last change above, two healthy nights took 79 and 78 s, and one with the three faults 68 s, with equal digests.
Machines with degraded links decided all three, so the ratio says little. The faulty night's timeline:

| Second | Event |
|---|---|
| 36.2 | The leader is killed. Another one leads at 38.4. |
| 40.4 | The forest's driver host is killed. It is declared down at 42.4, and the successor starts at 42.9. |
| 44.5 | The successor has the whole load. The 8 running reducers continue. |
| 59.8 | The result is ready. |
| 61.7 | Acceptance. One machine had sent 35 to 60 MB/s without a gap since second 18. |
| 62 | A rack stops. |

That machine sent 390 MB more than the median. Three duplicates of its scans read through its link, and explain part of it. Hedged copies do not: a model with a slow source sent each block once.

At 6a10fcb4 the [faulty night](../docs/benchmarks.md) took 31.7 s, and the warm healthy ones 33.3 and 31.8 s. Its rack stopped when only the digest and the download remained, so no scan had to move.

## Continuous failures

`ChurnMeter` reports churn after two separate losses within a minute, or one per ten workers if that is more. The driver then copies all shuffle output and duplicates tasks on idle workers.
The table has the time relative to a healthy run, as the median and range of 5 seeds. It is virtual time on 12 real nodes, of which one is killed and emptied every 2 s.

| | Tasks of 1 s | Tasks of 3 s |
|---|---|---|
| Neither | 2.14 (1.97-2.31) | 2.61 (2.39-3.62) |
| Copies | 1.81 (1.48-1.98) | 1.94 (1.72-2.32) |
| Copies and duplicates | 1.51 (1.49-1.81) | 1.60 (1.39-1.72) |

So the target is narrowly missed even there. Duplicates need idle workers, and cost no CPU time in this simulation.
12 real workers on 3 shared cores miss it by far. One run each took 141 s before this change and 144 s after it, which is 3.0 and 3.9 times the healthy time of its commit. Their CPU time was 328 and 380 s.
There about 70 restarting JVMs compete with the job, and so do the duplicates. So the script ran again with 15 cores for its 12 workers, alternating with release 3.0.0, at a36bf2fe and once at bf0a2d41. Every finished job had its fault-free digest.

| `reproduce_churn_livelock.py` | Time relative to the cluster's first, fault-free job | Kills |
|---|---|---|
| Release 4.0.0 | 1.2, 1.0, 1.2 | 6, 6, 7 |
| Release 3.0.0 | 3.1, no round after 4.0, 3.0 | 19, 25, 19 |
| Release 4.0.0 without kills, one run | 0.7 | 0 |

By the script's measure, which is the target's, it is met. But that first job runs cold code. Against the second job without kills, which took about 10 s, the 14 to 16 s are 1.5 to 1.7 times as long.
These runs do not separate the gain of `ChurnMeter` from that of the rest of the engine.

## Added workers

A worker that joins during the load is part of the plan. A later one takes waiting scans from the holders' queues, and a forest's long scans have up to six tasks per worker for that.
A matching keeps one scan per worker, because moving a block takes longer than scanning it. Merges do not become wider. `AddedWorkersTest` covers this; it was not timed on real processes.

## Owners

`Timeouts` has every time after which a node counts as failed or a job as stalled, and `TimeoutsTest` checks their order. The timeouts of single calls and of Raft stay with their callers.
`WorkerEligibility` decides who may run tasks, host drivers, relay and hold replicas, from the leader's verdict and a driver's own observations. Repairs, `MarkerPoll` and `DiskQueue` still test a worker's state themselves.

## Not built

Splitting a lost machine's scan among the holders of its copies would change the plan's memory bounds. Shorter scans give most of that gain.
