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

## Speculative windows

On a fleet, a round of a wide job took 0.5 to 2 s however little it computed, and 1B edges need 4 windows by the
survivor bound. The old early finish used the live edges before a window was matched, which for that job is over
20 times the rest. Now a round tries to take all remaining edges, and falls back to its scheduled window without losing
the round. The planner chooses the ends for the expected round count, no longer for equal worst-case windows.

| Job | Rounds before | Rounds now | Edges read by the greedy tasks now |
|---|---|---|---|
| 1B edges, 4M sites, 250 workers | 4 | 3 | 5.6M + 2.6M + 3.2M |
| 256M edges, 1M sites, 64 workers | 4, at a modelled round cost of 50 ms | 2 | 4.7M + 4.2M |
| 100M edges, 4M sites, 16 workers | 2, of 15.9M + 1.1M edges | 2 | 6.9M + 4.8M |
| 25M edges, 1M sites, weight order | 4 | 3 | 2.2M + 1.0M |

For the 100M-edge job on 16 workers, five alternating runs took 1.21-1.29 s with two windows and 1.17-1.58 s with three
(3.0M + 2.1M + 1.1M edges). Two also save a scan, so the model keeps them.

The model had taken a job's share of the workers for the cluster's size, so it planned a small job on a fleet with
the costs of loopback. It now uses the machine count.

## Later changes

Cluster runs have 16 workers and 100M edges, on a host whose other cores were busy.

| Change | Effect |
|---|---|
| Probe sparse sets in lockstep batches, with byte flags throughout | The sparse job's rounds: 3.20-3.24 s to 2.11-2.26 s |
| Merge in blocks of 4,096 edges that binary searches select, with no radix pass over the window | The first dense greedy task, 3.3M edges, thread CPU time: 135-153 ms to 87-105 ms. Within noise on the cluster |
| Run ahead of commits by what earlier rounds wrote. The sum of all rounds' bounds had exceeded the cap | The sparse job's first round no longer waits for acceptance, which came 0.2 to 1.0 s after loading |
| Larger matchings in the warm-up, and fewer loads in the dense greedy loop, which had started each job as C1 code | That loop's samples per job: 75 ms to 37 ms. Within noise in the makespan |
| A dense vertex count stops reading once it has seen every id of its range | Not measured separately. On 250 machines these tasks take a median of 0.04 s |
| Probe batches of 256, so that their cache lines fit the L1 cache | Last scan: 337-357 ms to 344-358 ms; not adopted |

## Small jobs at a low input fraction

At fraction f a task buffers about f/2 of the input. Merging all edges then takes about 10/f^2 requests, which is
25,000 at 0.02 for any size. Rank windows divide that, and the model now counts it. A graph of at most 4n rows is matched
by weight in one window, and its greedy task took 10 s on 1,000 workers. Such a job now has enough map tasks for
each to store its output locally, and its readers have buffer space for the records that the driver lends them.
Neither was measured separately. By my estimates, a two-level merge or several weight windows would cost as much in rounds
as they save once the driver lends records, so I did not build them.

## One round fewer, with the same result

A weighted job of 1B edges on 4M sites planned 6 rounds, which left none for host names. Merging the sample or the weight round
into another round would have changed results or doubled a task's load. Neither was necessary, because the survivor bound was loose: it
took a union over all 2^n vertex sets. Every live edge that arrives becomes a pair, and there are at most n/2 pairs, which gives
n/2 in place of n ln 2. Three windows then cover about 300n edges instead of 160n.

## The vertex count that defines the weight order

Seeding the vertex sketch changed K, and so the weight-order result on any ids with gaps. No test had run a matching on the
statistics that loading computes. One number cannot serve both purposes: the fixed-key bound is below the seeded one for half of all
ordinary inputs, so a rule that chooses between them either changes results or weakens the memory bound. Weighted matchings
therefore load with two sketches, and other jobs with one. `ReleasedResultsTest` pins digests of version 1.0.0.

## Little task memory

With 1 MiB, 4M weighted edges on 1M sites took 7.2-7.9 s against 0.36-0.39 s with full memory (4 workers, shared host). The merge read
about 200 runs in pages of a few dozen edges, one request each. The request estimate had counted only the input fraction, so the two-level
merge was not chosen, and that merge had kept the one-level page size. With both corrected the job took 0.71-0.77 s, and 1.02 s in its first run.

## Multithreaded tasks

One task per core limited a job to 4,096 cores, loaded the matched set once per core, and wrote one unmatched set and one run per core.
Now a worker's splits share both sets, and their buffers are merged into one run. Threads search the unmatched set without a lock, because
a racing search can only miss a member, and lock it once per batch for the ids that they did not find.
The gain in time was not measured on an idle host.

## Remaining gaps

- The exact vertex count makes the last scan look up both endpoints of every edge. With sparse ids a task takes 0.33 s
  alone and 0.62 s when 16 run, probably because of memory bandwidth.
- On one-core workers the greedy tasks are serial: 0.3 to 0.4 s of the dense job. On 250 machines the first takes 1.6 to 2.9 s, during which it
  connects to every worker and fetches 29 MB. Matching first within random vertex groups would be parallel. It was not built, because
  it changes the result, and I have no survivor or load bound for it that holds for every graph.

## Against native code

100M edges on 4M sites take 1.12 (1.11-1.22) s on 2 workers of 8 GiB, against 0.39 (0.34-0.41) s for the native solver: **3.2 times** as long
(2.8-3.2), with a target of 2. That is commit 915eaee1 and the new seed 6421, on 16 idle cores, with the result verified. Writing and fsyncing
1.1 GB in 16 files, an estimate of the two replicas' size, took 0.32 s there, so the disk is not the limit.

In an earlier series with the same makespan, the job took 9 core-seconds, which is 0.56 s on 16 cores, and 2 times the native time is 0.77 s. The two rounds took 0.37 and 0.26 s. Their longest
tasks took 0.19 s each, and publishing and downloading 0.12 s. The greedy task decodes, prunes and sorts on all cores of one worker,
but it has only two runs to decode, and the other worker is idle. The native solver matches in file order while it parses, so it neither stores, ranks nor sorts an edge.

The largest kernel, the bitmap lookup, is 8% of the job's CPU time. I estimated a gain of 10 ms from one run per split instead of one per task, and did not build it.
No change to the matching was made for this target.
