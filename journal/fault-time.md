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

## Failovers and restarts in release 5.0.0

At b6e0910d the production night took 43.2 s on 160 machines, and 54.1 s with its three faults. The debug logs of that night give these steps.

| Second | Step |
|---|---|
| 9.1 | The driver's host is killed, with 11 of its 24 load tasks left. The successor starts at 10.0, and adopts the load from 11.0 on |
| 10.2 to 13 | The fence ends all writers' copies. The mean machine sends 44, 29, 96 and 127 MB/s in four seconds, instead of 160 |
| 12.7 | The host has registered again. Its first load task starts at 13.6 |
| 13.6 to 24.5 | It sends 120 MB/s of copies while it loads. Its tasks get 0.6 cores and take 6 to 7.5 s. Once the copies pause they get 1.9 cores, and the last three take 1.4 to 1.7 s |
| 17.3 | The rack is killed. Two of its 8 machines still have the only blocks of 5 tasks each |
| 29.6 | The rack has registered. Two scans start on it at 30.4, and are still running when their duplicates, which took 0.5 and 0.8 s, end at 32.9 |

I expected lost output records to make the host repeat its load. It repeated only the tasks that it was running.

| Wait | Change | By itself |
|---|---|---|
| The copies that a driver orders ignored `CopyDeferral`. After a failover or a restart those are all the remaining ones | `Replicator` defers those from and to a worker that runs a load task | In one later night on 33 machines, with the wider rule below, the restarted host ran 15 tasks in 5.6 s, against 11 in 10.9 s above. That is no alternation; on loopback a copy costs too little for one |
| A rerun without a free worker cancelled waiting readers, even a load whose only holder was down. On 33 machines all 12 merge attempts ended that way, and started again at the rack's return | Only a rerun with an eligible worker does | 4 instead of 8 reduce attempts in `FaultTimeSimulationTest`. The gain is the merge's progress before the fault |
| The leader noticed a killed host at its next probe: after 0.9 s on 160 workers, and 1.3 s on 1,000 | A broken connection starts the probe. The verdict still takes two refusals | From the kill to the successor's start: 0.19, 0.23, 0.23 s against 0.77, 0.70, 0.49 |
| Every inventory of a restarted worker waited 500 ms for the verification of its files, which takes seconds | The 500 ms count from the start of the verification | From the registration to the first load task: 0.42, 0.35, 0.42 s against 0.55, 0.56, 0.62 |
| A restarted worker's first scan is cold, and verifies whole blocks of which it reads a few pages | It gets a duplicate at once, if most of its blocks have another holder | Not timed by itself. With the previous row, the scans ended 0.97 and 0.90 s after the registration, against 2.15, 1.55 and 1.58. A third run needed no restarted worker |
| Workers started without the JDK's class archive, for the sake of the smallest budget | Those of 512 MiB or more use it | Until the first heartbeat, on 3 cores: 1.22 against 1.34 s, and 1.17 against 1.47, as medians of 4 and 5. `VmHWM` grows by 1 to 3 MiB |

The driver at first applied the writers' whole rule, which also defers copies for scans and reduce tasks. A reducer's peers then had two targets instead of three, which `LargeLoadTest.successorSpreadsTheDeferredCopiesOfEachWriter` rejects.
The times after b6e0910d in this section are from that version. The narrower rule was not timed, and its copies can compete with scans.

The local times are from 4 TLS workers of 2 GiB with a core each, and a forest of 150M edges in `worker://` parts. b6e0910d alternated three times with 890fb76f, which has unrelated changes too. All digests were equal.
With the driver's host killed during the load, that job took 9.5, 9.8 and 10.7 s against 10.9, 9.6 and 11.4. Healthy, it took 5.1 to 8.5 s.

With a fifth of the night on 33 machines, one run each: bd7c3690 took 46.6 s with faults and 38.2 s without, and b6e0910d 53.4 and 42.9 s. The host was killed at 6 s in the first and at 9 s in the second.
An intermediate version took 50.8 and 36.5 s, in the night whose merges were cancelled. A later one with all these changes took 66.9 and 54.4 s; its merge had not started when the rack failed.

What remains:

- **A rack that restarts with the driver repeats its finished load tasks** ([bug 941](bugs/waits/bug-941-restarted-rack-repeats-its-load.md)).
- **A failover interrupts the copies for the equivalent of 2.1 s,** which is more than the rack above lacked. One second is the successor's listing and plan, and the rest is the adoption of 3,840 records, during which its thread uses a whole core.
  Writers could keep their queues, but the successor would have to inherit each grant's copy targets, and a copy under the new lease could fence a target before its takeover.
- **A restarted worker reads all of a block before it serves a page,** because the checksum is not in the trailer. With the only copies of 1.3 GB, its scans took 2.4 to 2.8 s wherever they ran. Reading only the page headers would still touch every 36 KiB of the file.
- **A later scan that reads the whole input** took 5.3 s instead of 2.2 in that night on 33 machines. The restarted host was slow in it, and sent up to 300 MB/s to other scans. I did not find out why.
- **The restart itself** takes 2.3 to 3.6 s on those machines. A linked archive of the worker's own classes, of 47 MB, gained only 0.09 s more than the JDK's, and was not kept.
- **On 1,000 workers the leader is slow after a fault.** It took 1.9 s to start an assigned driver, and up to 2 s to answer a commit. Repairs of retained results probably contribute: in that night it sent 13,000 block listings, opened 1,000 connections and used 31 CPU-s, against 11 in a healthy one.
  I did not throttle them, because that delays third replicas and no profile proves the cause.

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
