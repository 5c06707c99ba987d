# The engine of release 4.0.0: overview

This is a design. Unless a figure says that it was measured, it is derived, and the entries that build each part must confirm or refute it.

## Problem

Release 3.0.0 gets slower beyond about 100 workers. On the same 16 cores the 10 GB night takes 11 s on 16 workers and 187 to 216 s on 200.
At 200 workers, parsing and the algorithms take 13% of the CPU time. The rest fits 0.67 ms per message, and a 3 GB night sends 222,000
messages from shared paths and 460,000 from `worker://` parts. A forest of 10,000 edges waits for 125 round trips in sequence.
A successor driver also deletes all uncommitted output, so one kill at 40 s made the production night take 121 s instead of 70 to 82 s.

Both faults have one cause: **the driver is the only owner of facts that originate on workers.** It alone knows what a machine may still store
and what a task has produced. So every block needs the driver, and nothing survives it. Quotas (worker-quotas.md) and dispatchers
(dispatchers.md) made those calls cheaper without moving the ownership.

## Decisions

| Decision | Replaces | Entry |
|---|---|---|
| One event loop and one connection per pair of nodes carry one-way messages, calls and credited streams | A thread and a connection per call | [engine-streams](engine-streams.md) |
| The holder enforces the input-fraction cap, and a credit is its reservation | The driver's ledger, quotas, and counts of stopped workers | [engine-cap](engine-cap.md) |
| A batch is one log entry and one listing. A stage is one message per worker each way, and its width follows its work | Calls per job, worker and attempt | [engine-stages](engine-stages.md) |
| Output is named by a hash of what determines it, and described by its holders | Deleting uncommitted work; failing a reader | [engine-recovery](engine-recovery.md) |
| Replicas stay in cells of four machines that span zones | Three successors on a hashed ring | [engine-replicas](engine-replicas.md) |

**Kept:** one level-triggered, single-threaded driver per job; runs that are addressed by record; lineage; the interface of the algorithms; the page,
block and manifest formats; commits that computation runs ahead of. None of them appears in the profile, and each has hundreds of tests.

| Rejected | Reason |
|---|---|
| One driver per batch | It would merge the messages of 40 jobs, but one crash or one full heap would stop the night. The budget below is met without it |
| A new engine beside the old one | Two engines share no tests until the end. Each part below can replace its predecessor alone, with the suite passing |
| A higher floor for the cap | It removes a third of the messages, and weakens a promise |
| Reduce assignments sent with the map assignments | Reducers are planned from exact counts, which is what bounds them under skew. It would save one round trip per round |

## Message budget

`bench/alternatives/engine-model/message_budget.py` applies the design to the `fleet` night at fraction 20 / workers. It counts every logical message,
also if several share a write. It assumes scans per job type, one small output per map task, and no fault or duplicate attempt.

| Messages | 3 GB, 200 workers, shared paths | The same, `worker://` | 46 GB, 1,000 workers | 46 GB, 2,000 workers |
|---|---|---|---|---|
| Heartbeats and pings | 7,800 | 7,800 | 24,000 | 48,000 |
| Listing and stages | 2,800 | 7,500 | 59,700 | 84,700 |
| Copies of the input | 6,900 | 14,600 | 109,000 | 168,200 |
| Remote scans, and credits | 5,800 | 8,400 | 78,900 | 105,000 |
| Shuffles, broadcasts, results, commits | 6,000 | 6,000 | 48,800 | 58,800 |
| **Total** | **29,000** | **44,000** | **320,000** | **465,000** |
| Release 3.0.0, measured | 222,000 | 460,000 | 1,740,000 | |
| Target | 70,000 | 100,000 | | |

At the measured 0.3 to 0.5 ms per message, the night on 1,000 workers spends 100 to 160 of its 1,300 CPU-seconds on messages, without TLS and handlers.

I had assumed that idle traffic was a detail. From the constants I then derived 4,800 messages per second on 200 idle workers: 1,000 heartbeats,
1,200 pings and 200 transfer probes, each with a reply. That applies to 200 separate hosts, and is not measured. On one host the probe interval grows to 10 s.
There, **200 workers in 10 processes measure 2,300 per second**: 970 heartbeats, 140 probes and 40 `FindLeader`, each with a reply ([engine-counters](engine-counters.md)).
The workers send 1,300 of them, and the local target counts only theirs. That is 17,000 of its 70,000 in the 13 s of this night, where I had derived 62,000.
So I was wrong that this target cannot be met without changing the probes. Locally, heartbeats are 84% of the idle messages; on separate hosts, probes would be 58%.

| Sequential round trips of a forest of 1M edges, 200 workers | |
|---|---|
| Submit, log, and start the driver | 3 |
| List, inspect, count | 5 |
| Load: assignment, grant, 2 to 6 windows, report | 4 to 8 |
| Two rounds: 4 stages, and 8 windows | 14 |
| Last replica, digest, commit, status, download | 8 |
| **Total**, against 145 measured and a target of 40 | **34 to 38** |

## Owners

| Invariant | Owner | Runs in |
|---|---|---|
| The cap of a running job | `CapLedger`, and `ShareTable` for its division | Each worker; drivers |
| Which machines form cells and groups | `Topology`, a pure function of the membership | Everywhere |
| Where a replica goes, and which one is surplus | `ReplicaPlanner`, pure | Drivers, and the leader's repair |
| Which workers may get work | `WorkerEligibility`, pure | Drivers and the leader |
| A job's width | `WidthPolicy`, pure | The leader and drivers |
| Heap | A tree of `MemoryAccount`s | Each process |
| Failure timeouts, and their order | `Timeouts` | Everywhere; random in the simulation |
| Clock, threads, files, sockets | `NodeRuntime` (node-runtime.md) | Everywhere |

## Order of work

[engine-interfaces](engine-interfaces.md) has the shared types, which land first, and the files of each part. Each part deletes what it replaces, and is gated on the counters of `/metrics`, which are steadier than times.

| Step | Part | Needs | Gate |
|---|---|---|---|
| 1 | A. The multiplexed transport, first behind `RpcClient`, so that all callers move at once | | Connections; CPU per message |
| 1 | B. Atomic batches and widths | | Log entries; attempts |
| 1 | C. The relay tree, and one listing per worker | | Listing requests |
| 1 | D. Load plans, task keys, output records, and adoption of finished output | F's fences | Repeated work after a kill |
| 1 | E. `Topology`, zones, `ReplicaPlanner`, `WorkerEligibility` | | Jobs lost with a zone |
| 1 | F. Fences at registration, idle cost, driver supervision, warm-up, `Timeouts` | | Idle messages and fsyncs; start time |
| 1 | G. Real nodes under seeds, with a check of the cap against their disks and buffers | | Seeded coverage; 2,000 and 10,000 workers |
| 1 | H. Yielding and eviction; replannable programs | | The urgent job's time |
| 2 | I. Write streams and `CapLedger`; delete quotas | A, E, G's check | Data messages; round trips |
| 2 | J. Read streams and waiting readers | A, H | Round trips; a kill every 2 s |
| 2 | K. Stage messages; delete dispatchers | A, C, D | Control messages |
| 2 | L. Counts within load tasks; several scan tasks per core; work for added workers | B, D | Round trips; the slowest scan |
| 3 | Adoption of running attempts, which until then need their driver's quotas and are cancelled by the fence | I, K | Repeated work after a kill |
| 3 | Collectors; stripes; segment files if files still show in the profile | I, J | Communicating pairs; fsyncs |

The model-based simulation keeps running until the real nodes pass its scenarios, so each part also updates its models.

The production night needs more than this design: `winnow explain`, the prefix merge, tiles, Parquet requests and 2 billion vertices. Loading a shared input once for several jobs conflicts with it,
because a block's key, checksum salt, cap and deletion all belong to one job.

## Independent review

A model that had not written the design reviewed it against the code at 61024759. It only read, so each schedule below is derived and needs a seeded test. The entries have the corrections.

| Kind | Finding in the first version | Entry |
|---|---|---|
| Wrong answer | Distinct `worker://` parts with one path, size and time had one key, and no key could be derived from a manifest | recovery |
| Wrong answer | A lister's kept listing let a repeated submission attach to old data | stages |
| Wrong answer | A driver that started before its upload offer read the workers' files at the client's path | stages |
| Loss | A restarted worker forgot its fence, so a paused driver could delete adopted blocks or raise a share | recovery |
| Loss | Deleting output "without a matching key" included committed blocks, and nothing said which adopted replicas are durable | recovery |
| Loss | The registration quorum could miss all witnesses of a rollback | stages |
| Cap | A lowered share ignored the charge, a late share of an old epoch passed the fence, and a successor could miss a new sibling | cap |
| Cap | The cap shrinks when a load restarts, chunks have no record count, and nobody issued shares for a published result | cap |
| Deadlock | A page above its credit, one stream for a merge, two partly reserved blocks, and a report held for a refused copy | streams, stages |
| Deadlock | Waiting readers of two jobs, orphans that hold memory, and a yield with a permit | recovery |
| Stall | A small or lost zone blocked acceptance, and a host cut off from the coordinators kept its driver | replicas, stages |
| Heap | Incoming messages and partial TLS records had no bound | streams |
| Speed | Loads under the floor stored tiny pages, and planned locality labels did not bind placement | stages, recovery |
| False statement | In today's code, TLS blocks, senders may not write a selector's socket, handlers block, limits are unknown before loading, and a record cannot follow earlier copies | streams, recovery |
| Omitted | Forwarding around broken paths, disk space without quotas, the size sample, and parts for replans, stripes, `Timeouts` and `WorkerEligibility` | all |
| Order | Running attempts need the ledger, resumed reads need streams, and listings need the tree. Four parts edited `driver.schedule` or `driver.input` at once | above |

The message budget was not recomputed. It now also lacks a message per copied output record, second reports after slow copies, and the transfers of shares on machines with several workers.
