# Matching: windows, scans and the greedy task

The problem: one task extends the matching, so its input is the serial part, and every further round
that shrinks it costs a scan and a commit.

Unless stated otherwise, the input is a generated graph of 100M edges on 4M sites, planned for 16 workers.
Its tasks ran one after another in one JVM on encoded pages in memory: no disk, network or commit.
"Path" sums each stage's slowest task and "CPU" sums all tasks, in thread CPU time. The host was shared
(load average 20-45), and repeated runs differed by up to 1.5x, so only large differences mean anything.

## Roofline

A random load from a 48 MB table took 195 ns when dependent and 11.7 ns when independent (C, same host).

| Work | Limit | Measured |
|---|---|---|
| Dense, last scan: decode and 2 bitmap tests (1.4-2.1 ns each in isolation) | about 5 ns per edge | 8-17 ns |
| Sparse, last scan: 2 lookups of 1.5 cache lines | 35 ns per edge | 90-110 ns |
| Dense greedy task, 15.9M edges | not computed | 10-12 ns per edge |

## Window count

| Ids | Windows | Edges read by the greedy tasks | Path, ms | CPU, s |
|---|---|---|---|---|
| Dense | 2 | 15.9M + 1.1M | 286, 348 | 1.7, 2.0 |
| Dense | 3 | 3.3M + 2.2M + 0.8M | 376, 380 | 2.5, 2.6 |
| Dense | 4 | 1.8M + 2.0M + 0.8M + 0.3M | 332, 355 | 2.5, 2.9 |
| Sparse | 2 | 16.3M + 1.0M | 1,620 | 9.2 |
| Sparse | 3 | 3.4M + 2.2M + 0.7M | 1,664 | 11.4 |
| Dense, weight order | sample, weight, 2 | 9.7M + 0.5M + 0.5M | 648 | 5.2 |

Wrong guess: that more windows would clearly win. An edge that is pruned as it is read costs little; the
greedy task's time goes mostly to the 2M edges that match. On a 16-worker cluster on an overloaded host (load
average above 100), the dense job computed for 4.9 and 1.8 s with 3 windows, alternating with 2.5 and 1.2 s with
2. The cluster was still warming up, which favors the later run of each pair. The model's cost of a round went
from 20 to 100 ms, which selects 2 windows here. That constant is an estimate, and those for more than 64
workers are derived from a 70 MB/s link, not measured.

## Changes, each against the version before it

| Change | Effect |
|---|---|
| Prefetch both cache lines of a sparse probe, in a bare load loop. Half of the 4-cell probes cross a line, and that second miss was serial | 50M edges: CPU 14.2 to 6.4 s, path 3.6 to 1.9 s |
| Make the first window up to 4 times smaller. The survivor bound is about 8 times too high on this graph, so equal bounds gave very unequal windows | 3 windows: 9.1M to 6.3M edges read; the dense time did not change beyond noise |
| One hash per loop, which C2 vectorizes | 3.9 to 0.5 ns per edge in isolation |
| Select ranks through byte flags and a bit mask, not by branch-free compaction. A mask built in a register gained nothing (1.7 ns) | 1.8 to 0.6 ns per edge in isolation; with the previous change, CPU 2.5-2.9 to 1.7-2.0 s |
| Byte flags for bitmap tests | 2.1 to 1.4 ns in isolation; not adopted |

Later changes ran on 25M edges and 1M sites in 4 map tasks, by the method of the 90 MiB section of `msf-kernels.md`.

| Change | Thread CPU time, ms |
|---|---|
| Bulk copies in the edge buffer | First scan: dense 355 to 317, sparse 309 to 248 |
| Start sparse probes at a cache line and search it by bisection, one step per loop | Last scan: 2,014 to 1,494, and 1,903 to 1,557 in a repeat. Greedy task: 304 to 326, and 239 to 255 |
| Byte flags for all set lookups | Last scan: dense 302 to 290, sparse 1,431 to 1,370; not adopted |

## Decided without a comparison

- **Every round scans the input.** Storing survivors would need two fsynced replicas and more room under the input-fraction cap.
- **Ordered linear probing** for sparse ids. Its layout is independent of insertion order, so task output is deterministic without a sort, and the broadcast loads sequentially.
- **A weighted edge is sorted as (rank, lower id, weight).** The rank is invertible, so the shared three-word sorter needs no payload.
- **The weight limit comes from a sample of distinct edges.** A sample of rows would let repeated probes of a few pairs use up the weight phase.

## Remaining gaps

The exact vertex count makes the last scan look up both endpoints of every edge, which is most of the CPU time
of a sparse job. The greedy task fetches from every map task's worker, which has not been run above 16 workers.
