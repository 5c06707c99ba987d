# Forests: parallel merges and the filter scan

## Problem

In the production night (30B edges, 125M vertices, 160 machines of 3 cores), the reduce stage of `select prefix` ran as 4 single-core
tasks for 76 s, and `filter` took 32 s. Reading the code gave three causes besides the single core:

- A merge had 32 MiB for 480 runs, so it fetched about 5 KB per request.
- The reader of the preceding edges had two slots, and so read from one machine at a time, at about 70 MB/s.
- Each filter task built a label table of 500 MB, and looked up two ids per edge in it.

## What a prefix leaves

The `cities` graph with 12.5M vertices and 3B edges, as in production with a tenth of the vertices. A separate program sorted its
lightest edges and joined them.

| Prefix, edges per vertex | Components per vertex | Share of the largest | Edges between components |
|---|---|---|---|
| 1 | 0.203 | 14% | 70% |
| 1.5 | 0.080 | 57% | 40% |
| 2 | 0.033 | 90% | 14% |
| 2.5 | 0.015 | 95% | 6.5% |
| 3 | 0.007 | 97% | 3.3% |
| 4 | 0.002 | 99% | 1.1% |

Wrong guess: that production has no giant component, as `msf-contraction.md` found at 1M vertices. With 5,000 cities the cities overlap,
and it has one. The rank bitmap that lost there is therefore back as `RankedVertexTable`, for the case that two thirds of the ids are in
one component. At 125M vertices it takes 31 MB and 4 bytes per other vertex, and is copied from the broadcast without a step per vertex.

## Kruskal on several threads

| Design | Decision |
|---|---|
| More single-core ranges | No. The highest range joins every edge whatever their number, and 8 ranges are within 3% of that floor. |
| An ordered pipeline: threads prune blocks, and take turns to join them | Not built. Every block would be a handover between threads, and decoding would be serial. |
| Waves with one round of reservations, and a serial remainder | Kept. A wave takes two barriers, and one thread writes the previous wave meanwhile. |

One round suffices because the edges that win neither endpoint are few: the serial step took 6% of the first range of a 16M-vertex
prefix, and cutting the blocks 4%. Several rounds would be very slow on a path in weight order.

Reservations give up union by size, so a path can become a chain as long as a wave. The batched root search would then walk the whole
chain once per edge of a batch. It now follows 8 levels in lockstep, and finishes the rest one at a time with path splitting.

Sparse ids are added to the shared table under a lock bit in each bucket's tags. Lookups take no lock.

## Joining the preceding edges

A loop that joins 180M random edges on 60M vertices with 3 threads, on a machine whose other cores were busy. CPU nanoseconds per edge,
in two series; the first run of a series includes compilation.

| Batch | 4,096 | 512 | 128 | 32 |
|---|---|---|---|---|
| First series | 143 | 107 | 101 | |
| Second series | 99 | 85 | 85 | 108 |

The batch is now 512. Nearly half of the time is the loads of about 3 table entries per edge, and 14% is compare-and-set. Linking an unseen
vertex under a seen one, instead of always the higher slot under the lower, saves a compare-and-set for most links; its gain (108 to 93)
is within the noise. So the highest range is bound by memory latency on one machine, not only by its network.

Linking under one lock, with plain stores and union by size, failed: 177-191 ns of CPU per edge against 101-125, and over three times the wall
time. The stores cost about as much as the compare-and-set that they replaced.

## Prefix size, join runs and range count

100M edges on 16M vertices, 16 cores of an idle machine. Seconds of `select prefix` + `filter`, in the second of two consecutive runs, so
differences under 0.2 s are not established. Commit 8a89c63 took 3.76 + 0.67 s on the large workers.

| Prefix | Ranges | Join runs | 2 workers of 8 cores | 16 workers of 256 MiB |
|---|---|---|---|---|
| 3n | 2; 4 on small workers | No | 1.53 + 0.29 | 3.62 + 0.60 |
| 3n | 4 | Yes | | 3.56 + 0.60 |
| 2n | 2; 4 on small workers | No | 1.16 + 0.51 | 2.91 + 0.88 |
| 1.5n | 2; 8 on small workers | No | 1.03 + 0.98 | 2.40 + 1.21 |
| 2n | 1 | No | 1.44 + 0.52 | |
| 2n | 4; 8 on small workers | No | 1.40 + 0.50 | 3.17 + 0.84 |
| 2n | 8 | Yes | | 2.97 + 0.81 |

The planner now chooses between 2n and 3n. Join runs gain nothing measurable on loopback. On 160 machines the highest ranges received
2.05-2.09 GB for 375M edges, where weighted runs take 2.6 GB (derived); their effect on time was not measured by itself.

## Ranges on 160 machines

With 8 ranges, the high ranges ended after about 15 s, and two others, by their traffic the lowest, after 28 and 31 s. A high range used 2 cores in user mode and
most of the third in the kernel. It joined the first 1.25n edges, which are mostly links, at half the rate of the others.

- Wrong guess: that joining an edge costs 0.35 of merging it for any run count. In a local loop a merge of 480 runs cost 277-288 ns of CPU per
  edge against 227 with 16 runs, and its serial part 31 ns against 5. The lowest range also writes most of the forest. Some of the
  difference on the fleet was slow machines, which I could not separate. The fraction now falls with the run count, to 0.13 at 480.
- Runs of one distribution have the same quantiles, so a range could end only at a multiple of 31M edges, and each merged another 31M
  that preceded it. Ends are now interpolated, and `RangeFilter` joins those edges as they are read.

Together these took the stage from 31.6 s to 22.7 s, with 16 ranges whose median took 16.6 s (one night each, on different machines, with
other changes in between). `filter` tasks take a median of 4.9 s, and the two merges after them 1.5 and 1.2 s.

## Small graphs

The first version gave threads to every merge of 16,384 edges per thread, and the smaller prefix to every graph. On 2 workers of 8 cores that
made small graphs slower. Seconds of all rounds, second run on a cluster, range of three clusters:

| Input | 8a89c63 | First version |
|---|---|---|
| 100M edges, 1M dense ids | 0.50-0.66 | 0.86-0.96 |
| 50M edges sorted by weight | 0.42-0.58 | 0.66-0.69 |
| 50M edges of a grid, each 50 times | 0.50-0.56 | 0.86-0.92 |
| 100M edges, 16M ids | 3.73-4.10 | 1.80-2.15 |

A table of 4 MB stays in one core's cache, and sharing it is probably what costs. Merges below 10M edges now have one thread, graphs below
4M vertices keep the prefix of 3n, and the cost model charges a split scan for combining its forests. These three changes have not been timed.

## Not built

These rest on the rates above, and are estimates.

- **A second prefix.** After a first prefix of 1.5n it needs a broadcast of about 160 MB, another scan, and a merge of about 0.3n
  edges. That costs more than the 1.5n cheap joins that it saves, because the n links stay on one machine either way. With one prefix of 3n,
  the merges after `filter` take under 3 s, which bounds what a second one can gain there.
- **Partitioning the filter's output by label.** About 6% of its edges after a prefix of 2n join two small components and would survive, which
  is as many as a merge tree leaves.
- **Selecting the prefix during loading.** It would save the 4 to 5 s of the map stage at most, and needs a weight limit before the input is known.
- **Hashing the prefix's forest during `filter`.** It is 99% of the result, but the JDK's SHA-256 cannot hand its state to a later task.
