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
- With two or more zones up, acceptance waits for that replica. A zone whose workers are all down does not count, or its loss would fail every loading job. The job's events say so, and repairs restore the spread.
- The machines outside the largest zone must hold one copy within the cap. Admission checks that and names the fraction that fits; otherwise acceptance would wait until its timeout.
- `input-replicas` 3 waits for the third replica before acceptance. By default it follows at the lowest [stream priority](engine-streams.md), and repairs of blocks with one replica precede it.

## Open, until it is measured

The third replica conflicts with the target for CPU time. Replication took 15 of a machine's 46 CPU-seconds in the production night (loading.md), and a third copy would add about as much, even in idle time.
Stripes survive two failures from the moment of acceptance for a quarter of that. But they leave no second complete copy for an idle machine to scan, and they survive a zone only if the writer's zone has at most one
of the five stripes, which in cells of six takes three zones. Both get built behind `ReplicaPlanner`, and the night's makespan with faults chooses the default.
