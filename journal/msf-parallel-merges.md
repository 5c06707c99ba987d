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

