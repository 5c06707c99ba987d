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
