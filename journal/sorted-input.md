# Storing a forest's edges in runs that are sorted by weight

## Problem

A production edge took 9.15 bytes: two ids of 27 bits and a weight of 19. Each byte is written twice with fsync, encrypted and sent. The first round of a forest then read and decoded
every edge in order to keep the lightest 2%. The targets were 7.0 bytes and a first scan of about 2%.

## Options

The prototype put the edges below a weight limit in pages of their own, and partitioned the others into 256 tiles of the adjacency matrix, with Elias-Fano coded ids. It reached 6.91 bytes.
It needs the weight limit and the id range before loading, a new page format, and a fallback for a limit that proves too low. It does nothing for sparse ids.

Sorting n rows by any column saves up to log2(n) bits of that column. Sorted by weight, the existing delta encoding saves them, and every prefix of a run is a light band.
So there is no limit to choose and no new format, and it works for any ids. I computed the sizes from 4M generated edges before I wrote code, and the encoder confirmed them:

| Rows per run | Bytes per production edge | Sort and encode, ns per edge |
|---|---|---|
| Not sorted | 9.15 | 4.3 |
| 65,536 | 7.34 | |
| 131,072 | 7.18 | 10.8 |
| 262,144 | 7.11 | 11.9 |
| 1,048,576 | 6.995 | 12.5 |
| 2,097,152 | **6.96** | 13.2 |

The times are one thread's best of 8 passes, with a small worker's JVM options. The shorter last run of each load task adds up to 0.01 bytes (derived).
What tiles have and this lacks is locality in the filter scan's bitmap, which was worth 4 ns on 125M vertices. Weights with 17 digits keep most of their bits, and unweighted edges are not sorted.

## The sorter

Rows go to one bucket per 1,024 rows as they arrive, by the high bits of the double, and each bucket is counting-sorted in the cache. Buckets are lists of chunks, so uneven weights need no second buffer.

| Change | Sort and encode, 1M rows |
|---|---|
| First version: chunks of 64 rows, and each bucket's extremes from its keys | 18.4 ns |
| Chunks of 128 rows, extremes from the bucket's range, and half as many counters | 12.5 ns |
| Loading the target cache lines before the scatter, and a bucket's lines before its copy | No difference. Dropped |

The first two rows are from different minutes on a loaded machine, in which encoding alone took 3.9 and 4.3 ns.

## What depends on the order

The sort is stable, so a load task's output depends only on its records and the run size. The driver chooses that size once, and records it in the load plan and in the accepted input.
A rerun, a reload and a successor's load therefore reproduce the digest. Inputs of earlier releases have the size 0, and their runs have no label, so they are read as before.
Only algorithms that say so get sorted runs: a forest's result depends on no row number.

The sorter's rows count against the input-fraction cap, and its 24 bytes per row against task memory. `SortedRunSize` shrinks the runs until both fit, and below 131,072 rows it does not sort.
So a small fraction with a small counted sample, as on 1,000 workers of 256 MiB, stores the input unsorted. I first missed that the load which compares a changed source has a sorter too.

The selecting scan takes its first limit from the quantile of one run, and leaves each run at the first batch that ends above the limit. Local pages are read on demand, so that needed no new reader interface.

## What it gains by itself

48M edges on 200,000 vertices ran on two workers of 3 GiB with TLS. Release 3.0.0 and the two variants ran at the same time on three cores, because consecutive runs differed by up to 2x.
The variants also have the new engine and input-read-path.md. The figures are the CPU ns per edge of all nodes in seven jobs, and all results were equal.

| Version | Jobs | Median ratio |
|---|---|---|
| Release 3.0.0 | 111, 114, 110, 118, 119, 115, 137 | 1 |
| Not sorted | 113, 129, 101, 113, 103, 114, 126 | 0.96 |
| Sorted, in runs of 262,144 | 110, 130, 105, 124, 122, 105, 124 | 0.99 |

**On loopback it gains nothing, and the target of 0.60 is missed.** The selecting scan decoded 3.2% of the edges instead of all, and the kernel's time fell from 25 to 18 ns. But the sort takes about 16 ns there,
twice as much as alone, since other work evicts its buckets from the shared cache. Shorter runs and both kinds of prefetching changed that by 1 ns or less.
A night at scale 0.25 on two workers of 256 MiB took 38.1, 32.5, 32.3 and 29.6 CPU-s with the sort, and 41.2, 33.2, 31.6 and 29.0 without.

It stays on for real networks. The roofline values 24% fewer bytes at 34 ns per edge on the fleet, and the first scan there reads from the disk. That is derived: nothing here ran on separate machines.

When all blocks of an accepted job were deleted and its workers killed, the successor reloaded all 15 tasks, and the result was equal.

## A spin in the reader

The last page of a run is short, and has the widest deltas. With runs of 262,144 rows, a filter scan once spun for nine minutes in `ChunkReader`. From the code, `ReadWindow` granted a gap by the estimated
bytes per record even if the required page was larger, and the reader asked again. `ReadWindowTest` shows that defect; I did not inspect the stuck process beyond its stack.

## One word per row

The sort was the largest term of a load, and half of it waited for memory. A production edge needs 54 bits for its ids and 19 for the significand of its weight, of which the bucket implies 9.
So `PackedRunSorter` keeps a row in one word, and sorts it in two radix passes without a comparison. It takes its layout from the first rows. Heavier rows, such as timeouts, go to the general sorter,
and so do all rows after one with a wide id or a long decimal. The output is the same in every case, so digests are unchanged.

These are the thread's CPU ns per production edge in the sort, as the best of 6 passes with a large worker's options. The variants alternated, but the machine's speed varied by 1.5x, so each figure has the parser's time of the same pass beside it.

| Change | Rows per run | Before | After |
|---|---|---|---|
| One word per row | 2,097,152 | 12.4 (12.0) | 8.2 (11.2) |
| | 262,144 | 11.0 (11.2) | 5.9 (11.5) |
| Chunks of 512 rows instead of 128, with fewer buckets | 2,097,152 | 11.9 (18.2), 10.4 (16.2) | 7.9 (13.3), 8.5 (14.8) |
| | 262,144 | 8.3 (12.5), 11.6 (18.2) | 11.7 (17.1), 7.9 (13.0) |

Together that is about 40% less. The longer chunks gain a tenth in long runs, and nothing in short ones, where the second pass gets more counters. On separate machines the sorter's loops take 2.3 of a machine's 36 CPU-s.

| Attempt | Result |
|---|---|
| Reading or overwriting each new chunk before the scatter | No difference |
| Loading a word of every other cache line of a bucket before its copy | No difference |
| One loop that assigns and scatters the rows | 1 ns slower |
| 512 buckets instead of 2,048, with equal chunks | No difference, so the cost is the start of each chunk and not the number of streams |
| Sorting each page by source as well | Not built. It would save about 0.3 bytes for another 3 ns (derived) |
| Sorting row indexes for 63-bit ids, and gathering the ids afterwards | Not built. It might save 8 of their 190 ns (a guess) |
