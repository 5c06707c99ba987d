# Forests: the serial half of the production night

## Problem

After its load, the production forest took 15 s for its rounds and 5 s for its digest and download, mostly on a few machines. The 8 ranges of its prefix took 9.1 to 11.8 s at e5b07db2.
Samples of those machines showed what the ranges did:

| Phase | Seconds | Cores in the task; in the network; idle |
|---|---|---|
| Joining the first 0.56n, 1.0n, 1.85n and 2.75n edges | 2.2, 4.3, 7.0, 8.2 | 1.9; 0.8; 0 |
| From the last join to the first wave | 0.5 to 1.5 | 0.7 to 1.5; 0.5; 1.4 |
| Merging the lowest range, 0.56n | 10.5 | 2.0; 0.5; 0.5 |
| Merging the highest, 0.25n, and its labels | 2.3 | 1.2; 0.8; 0.9 |

The highest range rejects over 95% of its own edges, and still spent five times as long on each as on one of its last joins.

## Method

The real tasks ran on 3 cores, with their pages in memory and a large worker's JVM options. The input was a generated `cities` graph of 5M vertices and 1.2B edges, lifted 25 times by random cyclic shifts,
so the prefix had production's 375M edges on 125M vertices in 160 runs. Its largest component has 94% of the vertices, against production's 97%. Load averages were 60 to 300, and equal runs differed by up to 25%.
The fleet's figures are from one night per commit, on different machines.

## Changes

| Change | Its gain alone |
|---|---|
| A parallel merge prunes edges as it reads them, so that only the others are copied, cut into blocks and waited for | Ranges 2, 4 and 7 took 9.1, 6.3 and 6.4 s instead of 9.8, 8.6 and 8.1, in one run each |
| A table of over 2^24 ids is swept only after one missed edge per id. Labels skip the vertices that have the most common parent, which are 86% | The highest range's merge and labels took 3.6 instead of 4.2 CPU-s, and range 5's merge 3.0 instead of 4.4 |
| Six ranges instead of eight, from rates measured on the fleet, and so fewer join runs | The shuffle has 8.7 to 9.0 GB instead of 11.1. I estimate that the stage takes 0.6 s longer than with eight, and the night 200 CPU-s less |
| Join runs are sorted as one word per edge | 0.59 and 0.58 CPU-s per select task, against 0.64 and 0.61 |
| The last two together | 0.56, 0.52, 0.62 CPU-s against 0.64, 0.63, 0.75, and 0.31, 0.28, 0.34 s against 0.36, 0.36, 0.45, alternating |
| The start of a sorted run is requested at once, if it has up to 65,536 rows | Not measured. A remote first scan took about 180 round trips (derived), and no duplicate of a slow holder's task had won |
| The slots of a parallel merge are filled in turns | Not measured. A range reads about 50,000 edges of each run before its own, which took one or two round trips per run, in sequence |
| A long table is hashed in the segments of its expected row count, during the later rounds | From the last round to publication: 0.12 s instead of 1.4 |
| A job has its urgency from its listing on | The median count task was queued for 1 ms instead of 410 |
| A segmented download first extends its file | Sixteen direct writers took 0.81 s for 768 MiB instead of 0.99, and were faster in ten of ten trials. `fallocate` gained no more |

At 40620cbe the night took 33.1 s and 6,070 CPU-s. The load started at 1.6 s instead of 2.0 to 4.1, and the first scan took 1.4 s instead of 2.3 to 4.2, though on quieter machines.
**The merge took 13.6 s:** five ranges took 7.9 to 9.4 s, and the second 12.6.

That was my mistake. I had taken the lengths of the ranges from their slices, which extend to the next quantile, and so priced the edges from 0.6n to 1.2n at 0.6 of the first ones. They cost 0.7 to 1.1:
half of them enter the forest, and the searches are longest there. The model now has four segments, and the second range has 0.46n instead of 0.59n.

## Without a gain

| Attempt | Result |
|---|---|
| Pruning on read only at two rejections per kept edge, since a kept edge's second lookup then misses the cache | 12.2 and 15.6 CPU-s against 14.6 and 15.4 in the second range; 9.4 and 10.7 against 9.3 and 9.6 in the third. Dropped |
| A prefix of 2n | Its ranges take 126 CPU-s instead of 163. But its labels have 72 MB, and a first extension then costs every machine about as much as the only extension after 3n |
| Wrong guess: that the join runs' sort was half of a select task | It was about a quarter. The two sorts by weight are the largest term |
| Wrong guess: that `control` threads used a third of the ranges' machines | Those were the tasks' own helper threads |

These are estimates, and none is built:

- **Bitmaps of the largest component in tiles that fit a core's cache** would save 2.8 of the highest range's 24 core-seconds, after their sweeps.
- **Each vertex's lightest edge, from a shuffle by vertex,** leaves 2.3n of 3n edges on 0.3n vertices. Every machine that relabels them first needs 420 MB of links.
- **Two levels by id.** The lowest 60% of the ids can be joined in 3.4 s, and the rest filtered by their bitmap. That gives labels, but a range that starts at 1.5n has no large component, and needs 6 s as before.
- **A prefix of 2.5n** saves about 1.2 s of the merge, and costs about 1.1 s in the extension.
- **A first scan per loaded split** does not shorten the slowest machine's work. That machine is busy until its load ends, and the scan's limits need the id range and the row count of the whole input.

## The load: text to pages in integers

One thread loaded production edges from a cached file to pages, in 45 ns per row at a load average of 200. The profile's shares, in ns:

| Step | Dense ids | 63-bit ids |
|---|---|---|
| Reading the file, which direct I/O avoids | 2.8 | 4.5 |
| Parsing | 14 | 19 |
| Sorting, without its copies | 9 | 21 |
| Copies, comparisons of arrays and CRCs | 4.7 | 9.0 |
| The vertex sketch | 2.6 | 2.4 |
| **All conversions and checks of the weight** | **2.3** | Under 2 |

The digest and the statistics are defined on the double, so one conversion stays. Integers from text to page would save at most 2 ns: 4% of these kernels, and 60 of the night's 6,000 CPU-s (derived).
That does not pay for a second representation of a column in every batch, so it is not built.

For 63-bit ids, three clusters of two workers with TLS took turns at a forest of 16M edges, with equal results. These are the workers' CPU ns per edge in the third to seventh job:

| Version | Jobs | Ratio of the medians |
|---|---|---|
| Release 3.0.0 | 338, 318, 299, 289, 288 | 1 |
| Shortly after 40620cbe | 336, 336, 333, 331, 303 | **1.11** |
| The same without the sort | 344, 326, 314, 318, 281 | 1.06 |

This job takes one pass, and so gains only bytes from its order. The sort explains half of the loss on loopback; a pair of profiles was too noisy to show the other half. The sort stays, because the 2 bytes per edge that it saves are worth about 40 ns on the fleet (derived).
Sorting row indexes and gathering the ids would save about 7 ns (derived from the profile), and has no memory left for rows that do not fit its layout.

## What stands in the way

| Step | Seconds at 40620cbe | What bounds it |
|---|---|---|
| Submit, list, count | 1.6 | The inspection starts after 1.0 s |
| Load | 9.5; the median machine 4.5 | The slowest machine has the only copy of its parts, and sending text costs as much as parsing it. No kernel has over a tenth of the time |
| Planning and dispatch | 0.5 | The planner takes 35 ms once compiled, and 240 ms before. It runs at least twice |
| First scan | 1.4 | A task takes 0.6 s on the median machine. The slowest lost 39% of its time to other tenants |
| Prefix merge | 13.6; about 9.5 expected after the new rates | One machine joins 3n edges: 14.5 CPU-s, of which over half are two cache misses of 11.5 ns per edge, and 10 more for 1.7 GB and the time stolen meanwhile. That is 8.2 s on 3 cores |
| Extension and its merges | 2.9 | The slowest machine's scan took 1.8 s, against a median of 0.6 |
| Acceptance | At 29.2 s, hidden by the merge | One machine sent its 1.3 GB of copies at 85 to 110 MB/s. It will decide the night once the rounds end before about 27.5 s |
| Digest | 0.1 | |
| Download | 3.3 | The client's disk wrote 1.2 GB/s. No row may be visible before publication |

So the rounds after loading need about 14 s on these machines, and **the target of 10 s is missed.** The joins could overlap the slowest machine's load, since their order is free.
That needs rounds that start before the input is admitted, and reduce tasks that start before their map stage ends. It would hide up to 5 s, which the same machine's copies then take.
