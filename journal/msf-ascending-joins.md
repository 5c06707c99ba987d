# Forests: joining edges in the order of their vertices

## Problem

The ranges of the production prefix took 10 s in the median and 12 to 14 s as a stage. Their machines were 65% busy and received 120 to 160 MB/s. Each thread read one sender's run after another,
so a slow sender stalled it, and each join missed the cache at both endpoints.

## Kernels

250M edges like the production prefix of 2n on 125M vertices, in 160 runs, on 3 threads. CPU seconds, of which about 0.8 are the benchmark's own. The machine was oversubscribed: equal runs differed by up to 50%
between minutes, so only the rows of one series compare.

| Series | Order | Kernel | CPU-s |
|---|---|---|---|
| 1 | One run after another | General | 12.8 |
| 1 | Runs side by side, by higher id | General | 11.7 |
| 1 | The same | `AscendingJoiner` | 8.4; 7.4 on one thread |
| 2 | The same | With a bitmap of the largest component | 10.2 |
| 2 | The same | Without | 9.8 |

Wrong guess: that a bitmap would reject most edges in 3 ns, and so gain 4x. A lookup in 16 MB took 10 ns, as long as one in the table. For the same reason `GiantComponent` now uses a bitmap that exceeds the cache
only once its component has 7/8 of the vertices. With the old rule and one more sweep, a middle range spent 2.5 of its 12.4 CPU-s on it.

Not built: waves in which each thread owns a stripe of new vertices, and links without compare-and-set. They would save about 2 CPU-s, and cost 0.7 for staging and 400 barriers on machines that wake threads slowly.
Tiles by lower id cannot keep both endpoints in a core's cache with 4 edges per vertex.

## The real tasks

The same edges as encoded pages in memory, without a network. One run of each version, a minute apart; prefix 3n in 8 ranges.

| | Before | After |
|---|---|---|
| CPU-s of ranges 1 to 6 | 15.3 to 18.2 | 12.4 to 14.7 |
| CPU-s of the highest, two attempts | 17.1, 12.7 | 17.9, 13.6 |
| MB into the highest | 1,851 | 1,679 |
| Wall time of a map task, s | 0.12 | 0.24 |

So the middle ranges, which were the slowest, gain a fifth, and **the highest gains only bytes**: at 3n the old bitmap rejected most of its last edges cheaply.

- The first version gained nothing even at 2n. Without the bitmap, labelling searched a root for each vertex, for 3.7 CPU-s. The task now starts one sweep after its joins.
- A sweep missed the former roots, which joins leave in the lowest slots, and with them all their descendants. Those slots are now searched first.
- One join run per range repeats the prefix about five times in the shuffle, at 4.45 bytes per edge. Disjoint parts would need 8 x 160 open streams, and take about 5.2 bytes (derived).
- Quantile steps were powers of two, up to 21M edges across all runs. A select task knows its count, and now uses all 32 quantiles.
- `RangeModel` overcharged merges of many runs, and chose 16 ranges, of which the upper 8 did nearly the same work.

## A fifth of the forest on 32 machines

The five highest of 8 ranges took 2.3 to 2.6 s and 2.5 to 2.8 s in two nights, against 2.4 to 3.3 s in one night before. But the stage took 4.0 and 4.2 s, against 3.5 and 3.6 s, because the third range took 3.9 s both times.
It merges the edges from about n to 1.5n, which are mostly rejected, after long searches. `RangeModel` priced those at 0.45 of a link, and with the generator's weights I measured 0.8.
My uniform test weights had hidden most of that. At 0.75 the three lowest ranges are within a tenth of each other locally.

## What is left

On 160 machines the ranges of a prefix of 3n now take 9.9 to 10.4 s as a stage. Those of 2n had taken 11.8 and 14.0 s, on other machines.
The highest range needs about 13.6 CPU-s for its edges, and 9 for receiving them at the fleet's 5.5 ns per byte: 7.5 s on 3 cores (derived). Even a prefix of n needs 6 CPU-s for its links and 3.5 for their bytes.
Every plan within 6 rounds that I estimated sends about n links to one machine, so more cores per worker are the remaining lever.
