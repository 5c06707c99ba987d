# Forests: what the range tasks and the filter scan wait for

## Problem

In the production night the reduce stage of `select prefix` took 23 s and `filter` 9 s (production-night.md), and no profile of either existed.

## Method

Sixteen machines of 3 cores solved 3B edges on 125M vertices, with a forced prefix of 3n in 8 ranges. A range task and a filter scan then have their
production size. Each machine selects and serves ten times as many prefix edges as in production, so the stage times are not production's.
`perf record` sampled every machine, once, at 0bafcebe. Local figures are from a machine whose cores were oversubscribed, so only CPU times are quoted.

## Roofline

Nanoseconds per random access in a C++ loop that overlaps its misses, with huge pages, on the development machine:

| Table | 4 MB | 16 MB | 64 MB | 512 MB |
|---|---|---|---|---|
| Load | 2.1 | 4.2-5.1 | 9-10 | 12-14 |
| Load, then compare-and-set | 5-7 | 8-10 | 13-16 | 15-18 |

On the 3-core machines a lookup in a bitmap of 16 MB took 14 to 19 ns, as long as one in the table. They share their last-level cache with other
machines, so only a core's own cache is reliable. The highest range makes about 3.5n table accesses, 4n bitmap lookups and 1.2n atomic operations, which is
about 16 CPU-s at these rates (derived). It used 22 CPU-s in user mode, and about 9 more for receiving 1.9 GB.

## Findings and changes

| Finding | Change | Its gain alone |
|---|---|---|
| Only large jobs ran `ConcurrentUnionFind`. It was deoptimized four times, and threads that share profiled code contend for its counters: 2,600 ns per edge instead of 110 | `ConcurrentLinker`: loops without data-dependent branches, which single threads use too | With the next row |
| No warm-up job had a multithreaded task | `ParallelWarmUpAlgorithm` | The first 16M-vertex forest of a cluster computed for 1.5 s after its load, against 3.2-4.7 s in four earlier clusters. The second took 1.1 s |
| Reservations took 14.8 of the lowest range's 27 CPU-s, or 87 ns each. A block's roots had left the TLB, and atomic operations do not overlap misses | Load 256 roots, then reserve them | 1,546 to 433 samples locally |
| Bitmap lookups took 5.3-7.0 of a filter scan's 8-11 CPU-s | A summary of one bit per 8 ids | Not measured alone. The median scan on 160 machines fell from 4.9 to 2.35 s with all changes. A bitmap of 2 MB was slower with a summary, so it has none |
| Threads could not use the giant component's bitmap, so every edge read the table, and labelling searched a root for every vertex | A shared bitmap, refreshed in shared sweeps | Joining 3n edges on 125M vertices: 25.3 against 27.9 CPU-s side by side. Labels take 0.16 s |
| The lowest range was the slowest: 3.1 s against 2.2-2.6 s on 16 one-core workers, because nearly all of its edges enter the forest | `RangeModel` charges links and other edges separately | On 2 workers of 8 cores: 1.04 and 0.80 s before, 0.72 and 0.83 s after |
| 480 runs on 160 machines | One select task per worker | Not measured alone |
| Bitmap words and labels shared pages of 32-bit values | A group with few other vertices lists them | 4.4 to 2.1 MiB of broadcast at 16M vertices |
| For its first 8 s, a range task got a fifth of its machine. Replication of the input has a higher priority, and takes about 25 CPU-s | None here; see production-night.md | |

`RangeModel`'s rates come from the four ranges on one-core workers: 226 ns to merge and write a link, 110 for another edge, 84 to join a link. Joining
another edge takes 52 ns between n and 2n, and 30 to 35 after that.

## On 160 machines

Seconds, in one night each, on different machines and with other changes in between. Replication still competed with the ranges in both.

| Stage | 48acfb04 | 75beec15 |
|---|---|---|
| Prefix map | 4-5 | Median 1.8, slowest 6.3 |
| Prefix reduce | Median 16.6, slowest 22.7 | Median 15.0, slowest 20.0 |
| Filter scan | Median 4.9, slowest 8.4-9 | Median 2.35, slowest 3.8 |
| The two merges after it | 1.5 and 1.2 | 1.5 and 0.75 |

The reduce stage is bound by one machine's CPU: 31 CPU-s for a high range and up to 25 for replication are 19 s on 3 cores, and the range alone would take 10 s.

## A fifth of the production forest

6B edges on 25M vertices, seed 9377, on 32 machines. Each run had new processes and an empty page cache, and the commits alternated. All five digests are equal.

| Commit | Seconds | Of those, until acceptance |
|---|---|---|
| 8a89c63 | 51.7, 47.2 | 31.4, 28.5 |
| 0678ff8d | 28.1, 25.5, 24.8 | 24.2, 22.9, 20.6 |

The ratio of the medians is 1.94, against a target of 2. The last round ends at most 1.3 s after acceptance, so loading and replication set the time.
At about 45 CPU-s per machine they need 15 s (derived). Another 32 machines took 32.0 s for the same input at 0678ff8d; that run and the other sizes of `docs/capacity.md`
shared one cluster, and their results were not verified separately.

## On one machine

16 cores of an idle machine, seed 40813, from CSV to result file. Each commit had three clusters, alternately. The figures are the median and range of the second and third
run on each, and of three runs of the native baseline. `verify` accepted all four results, and the digests are equal in both commits and both cluster shapes.

| Input | Workers | 8a89c63 | b3b9e39b | Native | Against native |
|---|---|---|---|---|---|
| 100M edges, 16M vertices | 2 x 8 GiB | 6.91 (6.63-7.92) | 3.16 (2.99-3.27) | 1.09 (1.02-1.14) | 2.9x; target 1.25x |
| | 16 x 256 MiB | | 4.55 (4.40-4.72) | | 4.2x; target 2x |
| 100M edges, 1M vertices | 2 x 8 GiB | 1.44 (1.30-1.49) | 1.46 (1.41-1.56) | 0.46 (0.42-0.49) | 3.2x; target under 1x |
| | 16 x 256 MiB | | 1.67 (1.57-1.75) | | 3.6x |
| 50M edges sorted by weight | 2 x 8 GiB | 1.14 (0.97-1.19) | 1.14 (1.01-1.18) | | |
| 50M edges of a grid, each 50 times | 2 x 8 GiB | 1.27 (1.10-1.33) | 1.24 (1.18-1.32) | | |

Seconds of the 16M-vertex forest, in the third run on each cluster. The first round starts before acceptance, so the rows overlap.

| Phase | 2 x 8 GiB | 16 x 256 MiB | Lower bound, derived |
|---|---|---|---|
| Loading, until acceptance | 0.80-1.05 | 0.64-0.85 | About 0.45, in which the native baseline parses as many rows and solves the 1M-vertex forest |
| `select prefix` | 0.94-1.17 | 2.29-2.43 | The highest range joins 32M edges at 60 ns: 0.25 on 8 threads, and 1.9 on one |
| `filter` | 0.43-0.46 | 0.51-0.62 | 0.1 for two bitmap lookups and the decoding of each edge |
| The client's start and the download | 0.79-0.85 | 0.84-0.93 | 0.3 for the client's JVM, and 0.25 to hash the CSV |

Loading and the client alone take 1.5 to 1.9 s, and 1.1 to 1.4 s with 1M vertices. The native baseline has no replica, fsync, digest or JVM, so the targets of 1.25x and 1x are
out of reach of faster rounds. On one-core workers the highest range is within a quarter of its bound, and only a worker with more cores shortens it.
With 1M vertices, loading takes 0.74-0.89 s against 0.57-0.65 s at 8a89c63, and the rest is faster by as much. I did not profile that difference.

## What did not work

- **Solving `RangeModel` by bisection for every candidate plan** took 86% of the planner's time: 70 ms for a small job, twice, and 0.5 s in a new JVM. The ranking uses a closed form, and takes 8 ms.
- **Wrong guess: that the shared bitmap would cut the joins to a third.** It removes over half of the table accesses, but each bitmap lookup misses too,
  and the first n edges, which form the giant component, take 60% of the time either way.
- **Sweeping whenever the missed edges had cost as much as a sweep** tripled the scan of a grid with 50 copies of each edge, whose rejected edges lie in small
  components. A sweep that adds few members now doubles the interval.
- **Plain stores instead of compare-and-set,** as an upper bound for any scheme that verifies its links afterwards, saved 6 to 13% with 3 threads.
- **Join runs sorted in buckets of 2M edges** instead of 65,536 halved the bitmap lookups of one endpoint, and changed the total by less than the noise.
- **Batches of 64 or 128 edges** instead of 512 gained nothing.
- **A prefix of 2n** shortened round 1 from 31.1 to 24.5 s and lengthened `filter` from 6.2 to 11.8 s on the 16 machines, in one run each, of which the second had
  warmer code. On 160 machines its merges would read ten times as many edges.

## Not built

These are estimates from the rates above.

- **A second prefix** from the edges that the select tasks already write, up to 5.25n. The filter's lookups would stay in the cache and one merge would follow,
  which saves about 5 s, but its own broadcast, scan and merge cost about 3 s.
- **Boruvka steps** need two rounds each, one to resolve the hooks and one to relabel. One round is free under the limit of 6, because the fallback takes four.
- **More ranges.** With 160 runs, 8 ranges are within a tenth of the time that the highest needs for its joins alone, and each further one is another chance of a slow machine.
- **Selecting during loading.** The ranges cannot start before the slowest machine has loaded, and their machines then have no idle core until the input is replicated.
