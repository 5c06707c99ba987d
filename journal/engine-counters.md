# Counters that gate the engine's rebuild

## Problem

CPU times of one night vary by about 25% on a shared machine, and the engine's changes gain 1.2 to 1.7x each. Release 3.0.0 exported only messages, bytes and
handshakes, so every question about which requests or fsyncs grow needed a patched build.

## Decisions

- **One enum, `NodeCounter`.** A label is a class or an enum constant, so no input can create a series. An increment is two hash lookups and an atomic addition;
  I did not time it against the 0.67 ms of a message. A registry that is passed to each component would give every worker of a shared JVM its own counts,
  but would change dozens of constructors, and `NodeLocal` already separates simulated nodes.
- **Requests are counted in the transport,** which every request passes, and not in the handlers. There a worker's request is a `ForCatalog` around encoded bytes.
  `RequestTypes` decodes only envelopes, and reads the 4-byte tag of their content, so a large `UpdateAttempts` is not decoded twice.
- **Local `worker://` parts use `/proc/self/cwd`.** Mount namespaces would need privileges, and a change to the input store would not apply to a baseline checkout.
  `cluster up` has no working directory per worker, so `bench/worker_parts.py` starts the workers again with their own commands.
- **`RequestBudgetTest` bounds the mean of four seeds.** I first recorded one seed. Over five seeds `RequestQuota` at 200 workers ranged from 326 to 486, and `UpdateAttempts` at 16 from
  936 to 1,003, where a further call per job and worker adds only 96. Any change to the order of random draws would have failed the test, or the margin would have hidden that call.

## Baseline

One run each, on **3 cores of a busy machine** (load average 30 to 130), with TLS and shared paths: the `fleet` night at scale 0.005, fraction min(1, 20 / workers),
12 workers in 2 JVMs and 50 in 3, without warm-up. The engine is that of release 3.0.0. Counts are the workers', until 3 s after the night.
Overload lengthens a night, and with it every periodic count and every timeout. The requests inside a `Relay` were not yet counted.

| Count | 12 workers: first night | Second | 50 workers: first night | Second |
|---|---|---|---|---|
| Makespan in seconds | 30 | 11 | 74 | 24 |
| Workers' CPU seconds | 60 | 20 | 166 | 52 |
| Messages sent, replies included | 13,966 | 7,492 | 79,442 | 35,912 |
| `Heartbeat` sent | 2,247 | 1,316 | 12,873 | 7,077 |
| `Probe` sent | 2,466 | 1,108 | 9,296 | 3,329 |
| `ReadPages` sent | 375 | 371 | 4,207 | 3,120 |
| `UpdateAttempts` sent | 1,154 | 434 | 5,370 | 2,369 |
| `FindLeader` sent | 465 | 62 | 8,754 | 1,604 |
| `StoreBlock` sent | 133 | 129 | 2,186 | 1,372 |
| `Batch` sent | 593 | 525 | 1,647 | 1,269 |
| `WritePages` sent | 0 | 0 | 1,211 | 702 |
| `AttemptFinished` sent | 427 | 378 | 731 | 612 |
| `DeleteBlocks` sent | 335 | 119 | 943 | 477 |
| `RequestQuota` sent | 0 | 0 | 685 | 459 |
| `StoreOutput` sent | 274 | 200 | 360 | 302 |
| `QuotaReplicated` sent | 167 | 147 | 240 | 199 |
| `Relay` sent | 0 | 0 | 280 | 152 |
| `CommitBatch` sent | 164 | 144 | 166 | 150 |
| `GetResult` sent | 47 | 40 | 60 | 53 |
| `ReserveDisk` sent | 40 | 40 | 50 | 42 |
| `ListBlocks` sent | 0 | 0 | 1,800 | 0 |
| `Ack` handled, from coordinators | 287 | 82 | 3,068 | 768 |
| Block files created | 578 | 507 | 2,955 | 2,058 |
| Block files deleted | 449 | 378 | 2,784 | 1,884 |
| Fsyncs, `BLOCK` | 282 | 221 | 2,324 | 1,539 |
| Fsyncs, `CATALOG_POSITION` | 1,042 | 480 | 7,052 | 3,498 |
| Fsyncs, `DIRECTORY` | 273 | 218 | 2,283 | 1,517 |
| Fsyncs, `PROBE` | 377 | 157 | 1,438 | 500 |
| Connections opened | 275 | 21 | 3,456 | 633 |
| New peers | 72 | 0 | 2,084 | 126 |
| Driver starts | 40 | 40 | 76 | 40 |
| Attempts | 427 | 378 | 727 | 596 |

I had expected block files to cause most fsyncs. On this small night the catalog position causes 45 and 50% of them in the second nights.
The overloaded first night on 50 workers shows the feedback: 76 driver starts for 40 jobs without a fault, 1,800 `ListBlocks` of successors, and 8,754 `FindLeader`.

### Idle, per second

The 200 workers ran in 10 JVMs, and were measured right after their start. The nominal 10 s exclude the time to read the pages, so I took each interval from the number of probes,
whose schedule is fixed: 10.1, 10.3 and 11.1 s.

| Workers | 12 | 50 | 200 |
|---|---|---|---|
| `Heartbeat` | 116 | 490 | 970 |
| `Probe`, by its schedule | 84 | 140 | 140 |
| `FindLeader` | 2 | 10 | 40 |
| Messages that workers send, replies included | 290 | 770 | 1,290 |
| The same with the coordinators' replies | 410 | 1,270 | 2,300 |
| Fsyncs, all of the disk probe | 12 | 20 | 20 |
| Workers' cores | 0.4 | 0.6 | 1.7 |

All workers share one host here, so the probe interval is 50 ms per worker, within 1 to 10 s. A local cluster therefore understates the probes of 200 machines tenfold.
On a separate cluster of 4 workers, the three coordinators exchanged 117 `RaftFrame` requests per second, and used 0.25 cores.

### The simulation

`RequestBudgetTest` has the counts of six jobs on 16, 64 and 200 workers. A two-round job of 1M records on 200 workers takes 28 to 30 sequential round trips over five seeds:
the virtual time that 100 ms per call adds, divided by 100 ms. **That is not comparable with the 145 of a real cluster.** This simulation reads blocks without messages, and has no dispatchers,
connection set-up, Raft or download. Its listing uses tasks at 16 workers, and it sends no `Probe`. So it gates the driver's control traffic, and `/metrics` must gate the data path until real nodes run under seeds.
