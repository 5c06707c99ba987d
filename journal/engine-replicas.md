# Where replicas go

Part of [the engine's design](engine.md).

## Problem

Losing 2 of 20 workers failed the two largest jobs once their sources were gone, and two racks failed 14. The input has two replicas for its first minute, which is longer than most jobs.

## Loss probabilities

`bench/alternatives/engine-model/replica_loss.py` draws simultaneous losses among 2,000 machines, 200,000 times each. Each percentage is the share of draws that destroy a block of a job which uses every machine
and every permitted set of holders. It ignores repairs, copies that leave their cell, and blocks that were placed before a join shifted the cells.

| Scheme | Fatal sets | 2 lost | 5 lost | 20 lost | 40 lost | Bytes sent per byte |
|---|---|---|---|---|---|---|
| 2 copies, 3 successors (release 3.0.0) | 6,000 | 0.30% | 3.0% | 44% | 91% | 1 |
| 2 copies, cells of 4 | 3,000 | 0.15% | 1.5% | 25% | 70% | 1 |
| 2 copies, cells of 2 | 1,000 | 0.06% | 0.5% | 9.1% | 33% | 1 |
| 3 copies, 3 successors | 6,000 | 0 | 0.005% | 0.51% | 4.2% | 2 |
| 3 copies, cells of 8 | 14,000 | 0 | 0.015% | 1.2% | 9.3% | 2 |
| 3 copies, cells of 4 | 2,000 | 0 | 0.003% | 0.17% | 1.5% | 2 |
| 3 copies, cells of 3 | 667 | 0 | 0.003% | 0.06% | 0.5% | 2 |
| 1 copy and 4 + 1 stripes, 5 successors | 20,000 | 0 | 0.015% | 1.7% | 13% | 1.25 |
| 1 copy and 4 + 1 stripes, cells of 6 | 6,676 | 0 | 0.007% | 0.57% | 4.6% | 1.25 |

No arrangement of two copies is acceptable at 1%. Disjoint cells halve the risk of two copies, and give a third of the risk of three, for the same three peers per writer.

## Decision

- **Cells of four machines.** Smaller cells are safer, but one pair of the test machines carries 70 MB/s and four peers 270 MB/s, so a writer needs three. A cell spans as many zones as exist, and then racks.
- The second replica is in another zone than the first, also for manifests and results. A cell that has no such healthy member, or no room, borrows from the next cell, and then from other groups.
- With two or more zones up, acceptance waits for that replica. A zone whose workers are all down does not count, or its loss would fail every loading job. A note on the job says so, and repairs restore the spread.
- The machines outside the largest zone must hold one copy within the cap. Admission checks that and names the fraction that fits; otherwise acceptance would wait until its timeout.
- `input-replicas` 3 waits for the third replica before acceptance. By default it follows on idle workers, and repairs of blocks with one replica precede it.

## As built

**Cells.** The machines are sorted by zone, rack and hash, and dealt to the cells in turn, which spreads every zone and rack as evenly as possible. The deal advances by a stride near the
golden ratio, so that the cells which lack a small zone borrow from many of its machines and not from the first. The price is that a join changes all cells, which only
gives a running job a second set of holders. `Topology.create` takes 5 ms for 10,000 machines on a loaded host. A driver calls it once per change of the membership, and a healthy choice then assesses one cell.

`bench/replica-loss` enumerates the real planner's targets. It confirms the model above: 3,000 fatal pairs and 25% for 20 of 2,000 machines, and 2,000 triples and 0.17%.
Two zones leave 2,000 pairs, and a writer then has two peers instead of three. Blocks leave their cell once its machines are half full under the cap, and no figure covers that.

**Zones.** A worker without a zone shares one with no other. Treating the empty name as a zone would make the first labelled worker of a rolling restart hold a copy of everything.
Only the leader's verdicts remove a zone from the count, because a zone that one driver cannot reach is not lost. Round output can be recomputed, so a stalled job stops requiring its second zone.

**Admission** needed no new rule for zones: it reserves the machines by which the largest zone exceeds all others. For `input-replicas` 3 I first added the third copy to the plan's records afterwards.
That was wrong, because the planners adapt to the capacity that they are given. `ClusterLimits` now subtracts the copy before they plan. Replans omit it, so an accepted job gives it up before it fails.

**The default third replica** was measured on the 3 GB night, with 8 workers on 8 shared cores. Each row alternated four times with a build that differs only in waiting 60 s, which no job of that night reaches.

| Start | Makespan, s | With 60 s | Workers' CPU, s | With 60 s | GB sent | With 60 s |
|---|---|---|---|---|---|---|
| After 1 s | 7.7 (7.3-8.5) | 7.2 (6.7-7.9) | 47.0 | 42.0 | 2.4-2.6 | 1.5-1.8 |
| **After 1 s, to idle workers or with no other job active** | 6.7 (6.6-7.0) | 7.1 (6.5-7.5) | 38.8 | 40.3 | 1.9-2.1 | 1.6-1.7 |

The two rows are from different commits. I had expected the limit of one copy per 16 machines to make the first row free; it cost 8%, because the limit is per job.
The second is within the noise, and makes about 40% as many third replicas. A stream priority alone would not do, because a copy costs CPU time at any priority.
The same limit means that a large input takes minutes to get its third replica. Whoever needs two failures covered from the start needs `input-replicas` 3.

**Real processes.** 20 workers in 5 racks ran k-means at fraction 0.6. The source was deleted and workers were paused at acceptance.

| Lost | Setting | Jobs that failed |
|---|---|---|
| One of three zones, 4 or 8 workers | No `--zone` | 3 of 3 |
| The same | `--zone` | 0 of 5 |
| Two holders of one block | `input-replicas` 2 | 3 of 3 |
| The same | `input-replicas` 3 | 0 of 5 |

`CorrelatedLossSeedTest` also passed 100 seeds of each case.

**What failed.** A first pass for result blocks with one replica doubled the steps of a large repair, until only started blocks counted against a step.
Two tests of placement failed although their distributions over seeds had not moved: each compared one seed with a threshold inside that spread.

## Stripes

`bench/alternatives/parity-stripes/StripeCost.java` moves 48 blocks of 8 MiB through loopback TCP, AES-GCM, CRC32C and fsync, with real encoding and decoding.
The times are CPU nanoseconds per byte of input, as the median and range of 5 passes on a loaded host. They omit the writer's own copy.

| Scheme | Write | Bytes sent | Fsyncs per block | Scan without the writer | Replacing the writer | 20 of 2,000 lost |
|---|---|---|---|---|---|---|
| 2 copies | 1.9 (1.8-2.0) | 1 | 1 | 0.17, local | 3.2 (2.5-3.5) | 25% |
| 1 copy and 4 + 1 stripes | 2.7 (2.6-3.0) | 1.25 | 5 | 1.4 (1.1-1.5), 75% remote | 2.7 (2.5-4.3) | 0.57% |
| 3 copies | 4.1 (3.9-4.2) | 2 | 2 | 0.17, local | 3.2 (2.5-3.5) | 0.17% |

Stripes are not in the product. As the default they would add 40% to the cost of replication, which is already 40% of the production night's CPU time. They would also make the scans of every slow or lost machine remote.
As an option they save a third of the cost of `input-replicas` 3, for three times its risk and a second block format. They survive a zone only if the writer's zone has at most one of the five stripes, which in cells of six takes three zones.
The night itself was not run with stripes.
