# k-means: one multithreaded task per worker

## Problem

Each core ran its own map task, up to 4,096. So totals grew with the core count, most cores of a large
fleet were idle, and every core built its own grid over the 31,000 candidates. Reclustering was serial,
and took a quarter of an 8M-row job.

## Steps

CPU times are from 16 splits of 8M 2-D points, run one after another on a busy machine. Equal code
varied by up to 1.5x there, so only the larger ratios mean much.

| Change | Measured | Before, ms | After, ms |
|---|---|---|---|
| Threads refine one grid without locks | `lloyd` map | 891 | 389-440 |
| | `measure` map | 675 | 266-385 |
| | `weigh` map | 2,604 | 1,835-2,680 |
| Threads offer to one sample, and so share its threshold | `seed 3` map, with the shared grid | 1,146 | 627-638 |
| Ward and Hartigan search batches of 2,048, and subtrees are built in parallel | Share of the reducer that runs in parallel loops | 1% | 65-88% |

A lock around splits would have made the grid's construction serial, which is as slow as one grid per
thread. Duplicate splits are harmless, because every list is valid for every slot that it can be written to.

Ward's lazy heap already allowed batches in high dimensions. I considered clustering blocks of a k-d tree
separately, and did not build it: batches give the same merges without errors at the boundaries.

Tasks of over 2 s used to be split, which made traffic grow with the input. Now a stage has at most one
task per worker. The price is a longer rerun when a worker fails during a long round.

## Rows that single precision cannot decide

Ties and large offsets sent every row to the scalar k-d tree. A vectorized scan in double precision now takes them.
CPU time of a whole job of 50,000 rows in 40 dimensions, k = 1,000:

| Input | Before, ms | After, ms |
|---|---|---|
| One Gaussian | 1,544 | 1,380 |
| Two groups 10^6 apart | 11,706 | 2,916 |
| 0/1 coordinates | 8,105 | 1,730 |

## What did not help in 32 dimensions

The distance kernel is about half of the map time there, and the cached center hits under half of the rows.
Sampling the last Lloyd pass cut it from 1,666 to 355 ms of CPU, but raised the cost by 0.2%. Split-and-merge trials
during reclustering lowered the cost by 0.15% and doubled the reducer's time. Neither is used.

## The native baseline without AVX-512

Its k-means first took 6 s on a machine without AVX-512, ten times its usual time, because GCC compares
64-byte vectors one element at a time there. With 32-byte vectors, one core took 0.83 instead of 8.3 s on a small input.

## Result

Seconds from CSV to result on 16 cores of an otherwise idle machine without AVX-512, seed 9127. Commits 8a89c63 and fbbf8db7
alternated three times. Each run is the median of three warm jobs, and the table has the median and range of the runs. The
commits also differ outside k-means. Results on 2 workers were verified.

| Input | Workers | Before | After | Over native, before | After |
|---|---|---|---|---|---|
| 8M x 2, k = 5,000 | 2 of 8 GiB | 0.92 (0.77-1.18) | 0.62 (0.62-0.73) | 1.23 | 0.97 (0.96-1.01) |
| 80M x 2, k = 5,000 | 2 of 8 GiB | 1.68 (1.40-1.70) | 1.41 (1.32-1.46) | 1.32 | 1.29 (1.15-1.32) |
| 2M x 32, k = 500 | 2 of 8 GiB | 1.11 (1.05-1.16) | 0.98 (0.93-1.03) | 1.41 | 1.31 (1.30-1.42) |
| 8M x 2 | 16 of 256 MiB | 0.95 (0.93-1.62) | 1.45 (1.22-1.63) | | |
| 80M x 2 | 16 of 256 MiB | 1.61 (1.54-2.25) | 2.15 (1.81-2.19) | | |
| 2M x 32 | 16 of 256 MiB | 1.21 (1.20-1.52) | 1.23 (1.22-1.33) | | |

The cost is 0.5% lower in 2 dimensions, and 0.2% higher in 32. On 80M rows, loading takes 0.55 s and the three seeding
rounds 0.45 s. In 32 dimensions, loading takes 0.28 s, and the Lloyd pass and `measure` 0.37 s.

One-core workers are slower in 2 dimensions. They share nothing, and `seed 3` adds 0.13 to 0.25 s. `weigh` with
reclustering also takes about 0.1 to 0.15 s longer there, for a reason that I did not find.
