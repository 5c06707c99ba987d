# Forests: joining in the giant component's bitmap

## Problem

The six ranges of the production prefix took 10 to 14 s at b6e0910d, while 72 to 83% of all cores were idle. The aim was half of that. **It is missed:** the changes below saved 12% on 33 machines, and about a quarter on 160, without alternation ([night-tail](night-tail.md)).

Samples of one night on 160 machines of 3 cores show why. The highest range used 18 to 21 CPU-s in its task and left 2 to 3 idle. The transfer threads, the kernel, the tunnel and stolen time took about 16 more for its 1.75 GB.
That is **9 ns per byte,** not the 5.5 that earlier estimates used, so the bytes alone take over 5 s. The lowest range took 10.5 to 11.2 s for 0.6n edges.

## Method

The generator produced all 30B edges of the production forest (seed 7), and the lightest 5n were kept. The real select and range tasks ran on them with 3 threads, encoded pages in memory and a large worker's JVM options.
The load average was 35 to 130, and equal runs differed by up to 50%.

The real graph percolates much earlier than the model of a tenth of its size, on which earlier decisions rested:

| Prefix, edges per vertex | 0.5 | 0.75 | 1 | 1.25 | 1.5 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|---|---|---|---|
| Components per vertex | 0.50 | 0.29 | 0.17 | 0.10 | 0.061 | 0.024 | 0.011 | 0.005 | 0.0013 |
| Share of the largest | 2% | 51% | 78% | 88% | 93% | 97.4% | 98.9% | 99.5% | 99.9% |

## Designs that were not built

These are estimates for machines of 3 cores, from the rates above and 0.4 s per barrier. Joining n edges already takes over half as long as joining 3n, so a shorter join saves less than it seems.

| Design | Saves | Costs |
|---|---|---|
| A prefix of 2n, and an extension whose shuffle is partitioned by label | 1.7 s of the ranges, and 0.5 s of the selection | 1.2 s for five times the labels and surviving edges. Without the partitioning, about 2 s. **The best of these,** but only a large cluster can confirm it |
| The same with 1.5n | 3.4 s | 4.4 s: 35 MB of labels, and 440M edges in the shuffle |
| Upper ranges join only 1.5n, filter their own slices, and a further round merges the survivors | 2.4 s | 2 s for 19M edges on 7.6M labels, with the barrier |
| A round that shuffles by vertex, so that join runs have 3.7 bytes per edge instead of 4.45 | 0.9 s | At least 1.3 s |
| A round of Boruvka hooks before the ranges | The links of 0.7n vertices | 420 MB into each relabelling machine, and two more stages; at least 7 s in all |
| Local forests of vertex groups or blocks | Nothing | Light edges form almost no short cycles, and ids have no locality |
| An optimal code for a join run | 7% of its bytes | A new column encoding |

## The kernel

Once one component has 65% of a batch's lower endpoints, `BitmapJoiner` marks its members, and an edge that touches it only adds the other endpoint to the bitmap. One pass at the end links the members in the table.
These are the CPU-s of the highest range as the design grew, from one to four warm runs each, minutes apart:

| Version | CPU-s |
|---|---|
| b6e0910d | 15.2 to 15.4 |
| The bitmap as a cache, with every link still in the table | 12.3 to 14.1 |
| Members only in the bitmap, with one atomic operation each | 11.2 to 12.0 |
| A private window per thread; other threads wait for the first members; no copy of the decoded ids | 10.3 to 10.8; 9.9 in batches of 2,048 |

A sweep after the linking adds the members that only the table knew, up to a sixth of all. It took the three upper ranges from a mean of 12.6 to 11.5 CPU-s, in four runs of each.

Forcing the threads into the same region of ids cost 2 to 4 CPU-s, and forcing them 3M ids apart gained nothing. A single-threaded C++ loop joins n edges in 3.5 s, against about 7.5 CPU-s for three Java threads with atomic links.
A single writer would therefore save CPU, but no wall time, and would not use larger workers.

## Wrong guess: that the gain would carry over

On 33 real machines that version gained nothing: the median range took 10.45 s against 10.67. The development machine has 260 MB of cache. The others have 32 MB, which they share with other tenants, and msf-range-tasks.md had said so.
A random load took a median of 2.2 ns in 2 MB, 8.5 ns in the bitmap's 16 MB, and 11.5 ns in the table.

So the long join runs of over 2^26 ids are now tiled (`JoinOrder`), and the bitmap is read sequentially. Twelve of those machines each joined 2.6n random edges on 125M vertices in all three ways, without decoding or network:

| Kernel | Runs | CPU-s: mean (range) |
|---|---|---|
| Table alone | 24 | 12.8 (9.4-16.7) |
| Bitmap | 36 | 11.8 (7.1-17.7) |
| Bitmap and tiled runs | 24 | 9.7 (7.0-12.6) |

Tiled runs have 1% fewer bytes. They need a second sort, and a select task took 0.97 CPU-s instead of 0.83, in one run each. Without a giant component, the table took 12.3 to 13.3 CPU-s in that order, and 12.4 to 12.9 in the other.

## Ranges

The planner now compares up to 10 ranges if they use this kernel, and chooses 10 on 160 machines; on 33 it keeps 6. The shuffle has 8.8 GB with 6 ranges, 10.4 with 8, and 13.1 with 10.
A long run reports up to 128 quantiles instead of 32, so a range reads about 0.04n edges of its neighbors instead of 0.16n.

My first rates came from the development machine, and made the upper ranges too long. In six nights on 33 machines, still without tiles, the three lowest ranges took about 10 s and the two highest 12; the stage was no shorter than before.
Merging an edge beyond 1.3n cost 1.5 to 1.7 times what I had assumed. `RangeModel` now has rates between those and mine, because that graph had a fifth of production's edges.

With tiles and those rates, the same 33 machines solved 6B edges on 125M vertices with an unchanged SHA-256. The nights did not alternate, and had other changes too. The plan of 10 ranges ran only later, in the nights of [night-tail](night-tail.md).

| Six ranges, in two nights each | Slowest, s | Median, s | CPU-s of the highest range's task |
|---|---|---|---|
| b6e0910d; its second night had faults before the merge | 12.1, 12.6 | 10.7, 11.3 | 15.4, 17.7 |
| With all changes | 10.7, 11.1 | 10.4, 10.5 | 12.9, 14.8 |

These are the CPU-s of each range on the development machine, in three alternating passes, with the first rates and 8 ranges. The highest range receives as many bytes as before.

| Pass | b6e0910d | With tiles |
|---|---|---|
| 1 | 15.9, 15.9, 14.4, 14.9, 14.7, 15.9 | 13.4, 13.7, 11.5, 12.3, 10.7, 11.1, 10.3, 10.1 |
| 2 | 15.5, 14.2, 13.4, 14.8, 16.3, 14.6 | 12.8, 13.1, 10.9, 10.7, 9.8, 9.7, 9.3, 9.4 |
| 3 | 14.4, 14.1, 14.5, 17.2, 16.0, 22.4 | 15.4, 14.4, 13.8, 14.7, 15.0, 14.7, 13.7, 11.8 |

## Other graphs

CPU-s of the joins alone on 32M vertices and 3 threads, as the median of five alternating runs. These have no tiles, and the threshold was still 70%.

| Graph | Before | After |
|---|---|---|
| Random; 0.8, 1.3, 1.7 and 2.5 edges per vertex | 1.58, 2.00, 1.92, 2.32 | 1.61, 2.15, 1.81, 1.83 |
| Star; path | 1.24; 1.15 | 0.38; 1.11 |
| Grid in id order: 60% of its edges; all | 1.49; 2.29 | 1.48; 2.38 |
| The same with shuffled ids | 1.69; 1.58 | 1.85; 1.14 |
| 20 components of consecutive ids; 3 of shuffled ids | 2.71; 2.40 | 2.93; 2.57 |

So the joins of some graphs are up to 9% slower, although decoding, which is not in these figures, is faster. The first version lost up to a quarter on grids and on components of consecutive ids.
A thread now skips the bitmap while it leaves most edges to the table.

## What is left

The highest range still receives every edge of the prefix, which is over half of its time. Only a smaller prefix or a cheaper network path shortens that.
Its machine also idles for about 2 core-seconds while it connects, and between the joins and the merge. Opening the readers earlier might save 0.4 s, and was not tried.
