# The control plane on 1,000 workers

The first runs of the rebuilt engine on 1,000 workers of 256 MiB, eight on each machine of 3 cores, took 43, 33 and 32 s for the 46 GB night. This entry covers their listing, the comparison of copies,
drivers that overload replaced, and what remains. [driver-heap](driver-heap.md) has 10,000 workers. Every figure is from one run.

## The listing

The 40 jobs had their listings after 1.4 to 4.8 s, at an even rate of ten jobs per second. The lister forwarded 40,000 answers on one thread, in about three passes.

| Option | Decision |
|---|---|
| Each driver lists through its own relays | Not built: 80,000 messages (derived) |
| **Each worker's last relay sends the answers straight to the drivers** | **Chosen.** A relay handles 1,250 answers. It needs a connection to each driver |
| **The drivers of a batch ask the lister to wait up to 125 ms for the others** | **Chosen.** The lister no longer sees answers, so it cannot delay a pass until the last one has ended |

The largest job's comparison began at 4.7 s in a third night before, and at 1.9 s in a second night of another cluster. After the change it began at 3.4 s in a first night, and at 1.5 s in the next two.
The clusters differ, so **these runs do not isolate the gain.** The same commit made the listing's fingerprint one digest per holder instead of one per copy; that was not timed.
A worker still spends about 150 ms on its 40 locations, which is 0.4 s of a machine.

## The comparison of copies

90% of the checksums ended within 0.6 s, and the last after 4 s. Only the acceptance needs them.

**My first version made the first night slower, 43 s against 29.** It loaded during the comparison, and loaded again if a holder was skipped, because the load might have read that holder's copy.
I had expected skips to be rare. But checksums that compete with loads took 9 s on the slowest machines, and both large jobs loaded twice. For the same reason a successor discarded a finished load.
The early start also required every holder to be healthy, and among 1,000 one is always late.

The rule was stronger than necessary. When a holder is skipped, the job has always used one copy without knowing the other. The only new risk is a part whose rows come from two copies that differ.
So the load starts early only if each task reads whole parts, a remote reader gets one copy, and nothing is ever discarded. An input with divided parts compares first.
If copies differ and a holder is skipped, the inspection and the count may have read another copy than the load.

The listing now also skips a holder whose connection failed at once, and a late one after half the timeout, if the record count can prove the input complete. A successor had waited 5.5 s.

One job on 1,000 modelled workers takes 8.3 s. A fault 0.4 s after its submission adds:

| Fault, s | First version | Now |
|---|---|---|
| A holder is killed | 2.5 | 0.0 |
| A holder is paused | 3.7 | 1.1 |
| The driver's host is killed | 3.5 | 1.4 |
| The driver's host is paused | 4.7 | 4.7 |

Of the gain for a killed host, 0.9 s come from repeating the leader's first refused probe at once.

## Drivers that overload replaced

`night-cost 200 --processes 10` on 5 cores, which other work shared, replaced 2 and 7 drivers in two nights. With builds on the same cores it collapsed: the leader changed over ten times, and jobs reached their 16th driver.
A temporary patch logged the heartbeat delays.

| Finding | Change |
|---|---|
| The median delay was 0 while a tenth of the workers were 0.8 s late. A delay counted only beyond two intervals, because an idle worker omits every second heartbeat, and the interval is 1 s at that size | A worker that has reported work is measured from one interval and 100 ms. Nothing changes at an interval of 100 ms |
| A starved leader stalled every second, recorded no delay then, and its successor began without any | The shorter of two stalls within 5 to 10 s counts as a delay. A single pause extends nothing |
| The remaining replacements came in a batch's first seconds, when only the drivers' hosts are delayed | The median of three or more hosts counts too |

The first two changes gave 0, 1 and 2 replacements in three nights. All three gave **none in three nights**, through a change of leader. The cores' other load differed between the runs.
Two of the replacements in between were for unanswered probes of a host whose heartbeats arrived; I did not find their cause, and they did not recur.

**400 workers on the same 5 cores still collapse.** The coordinators shared those cores, and the leader changed three times in the first 80 s. The first replacements came 15 s after a change, and over 400 followed in six minutes, when I ended the run.
Two thirds were for unanswered probes. A new leader probably waits behind its backlog of TLS handshakes, which neither measure of delay shows; I did not confirm that.
Withholding replacements while most hosts fail their probes would stop it, but would also delay the recovery from a lost zone until the worker timeout. The next thing to try is to count the latency of the leader's answered probes as a delay.
The earlier 22 of 120 replacements on 400 workers were on 7 cores, so the two runs are not comparable.

A refused connection is acted on as before, and so is a silent host while the others are punctual. While a delay counts, a paused host keeps its drivers for eight times that delay.
I rejected a higher quantile than the median, because one paused rack would then delay the next recovery.

## Round trips

`JobCostBenchmark`, 1M edges on 200 real nodes in virtual time. The seed is fixed, but any change reorders the random placement, which moved the forest between 46 and 51.

| | Earlier journal | Start of this work | Now | Target |
|---|---|---|---|---|
| Forest, 8 parts | 68 | 58 | 46 | 40 |
| Matching of three rounds, 8 parts | 71 | not measured | 57 | 40 |
| Forest, 200 parts | 28 to 34 | not measured | 29 | 40 |

**The target is missed for 8 parts.** Two changes belong to this entry, and were not measured apart: the inspection no longer waits for the listing's log entry, and a small stream uses an existing bulk connection
instead of opening a control connection to the same holder. A trace of a forest's 60 delays of 20 ms, which include timers:

| Step | Delays | Why |
|---|---|---|
| Start, listing, inspection, count | 10.5 | Four barriers |
| Load | 12.5 | Seven tasks take 5. One needs a further grant and a new connection |
| Disk reservation | 1 | |
| Map | 15.5 | Three new connections in sequence take 6: to the worker, to a holder and to a write target |
| Reduce and digest | 9.5 | New connections to ten mappers take 2 |
| Third replica and publication | 10.5 | The driver orders it only after the writer has reported the second, and each copy opens a connection |

## What remains

A warm night on the real machines used 4,100 CPU-s in 20.5 s. Of all core time, tasks computed for 15%, transfers took 15%, compilers 12% and control threads 11%; 12% was blocked, 4% stolen and 30% without a task.

- **Connections:** about 63,000 per night, mostly from reducers to 840 to 960 mappers. Placing a job's reducers by a hash of its name would reuse them only within the idle timeout of 10 minutes,
  which helps a benchmark's second night but no real one. It is not built. Fewer pairs need fewer map tasks or another round.
- **Cold drivers:** stack samples of the drivers are flat. Launching attempts and sending them take 13% each, and encoding takes 12% across all steps. A successor on a cold host took in 250 load results per second.
- **Start-up:** 90% of 1,000 workers were up after about 45 s. The compilers were not changed; [worker-start](worker-start.md) and [night-cold-code](night-cold-code.md) have the options that failed.

| Part of the plan for 1,000 workers | State |
|---|---|
| 1. Counters by type, and a test of their growth | Built: [engine-counters](engine-counters.md) |
| 2. An atomic batch, one listing per worker, a tree for stage messages | Built: [atomic-batches](atomic-batches.md), [relay-tree](relay-tree.md). A shared descriptor per stage is not: each worker gets its own payload |
| 3. Width from work | Built: [job-parallelism](job-parallelism.md), [driver-heap](driver-heap.md) |
| 4. Multiplexed streams with credits | Built: [read-streams](read-streams.md). Replicas have fixed neighbors, and shuffles do not. Pushing small map outputs was rejected by reasoning, not by measurement: [message-counts](message-counts.md) |
| 5. No driver is replaced without a fault; cheap idle workers | Partly built: it holds at 40 workers per core, but not at 80 with starved coordinators. [idle-workers](idle-workers.md) is built, although an idle worker still fsyncs its disk probe |
| 6. Segment files | Refuted: the fsync threads take 3 to 4 of 159 CPU-s on 200 workers, and disks under 1% of the real night |
| 7. Less compilation, and a cheaper start | The start is built. Less compilation is not: over ten options failed, and compilers still take 12% of a warm night |
