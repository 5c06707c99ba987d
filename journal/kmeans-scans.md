# k-means: cheaper scans, and the comparison with native code

## Problem

With its third seeding round, 2-D k-means took 1.3 to 1.5 times as long as in release 1 on one-core workers, and the 32-D cost was 0.2% higher.

I first planned to sample during `weigh`. That saves one scan, but needs a second Lloyd pass to keep the cost (kmeans-skewed-seeding.md). Counters showed that the
scan was not the expensive part. A task of 2M rows searched 97,000 and 190,000 of them in `seed 2` and `seed 3`, to contribute a few thousand, and
`weigh` compared 9M list entries for 667,000 rows. So the schedule stays, and the first three changes below leave every digest unchanged.

## Changes

Seconds of `bench/tasks` on a busy machine. The first two rows are the two k = 5,000 jobs at scale 0.25, and the others are all k-means jobs at scale 1.

| Change | Measured | Before | After |
|---|---|---|---|
| The table of cells holds a nearby candidate instead of a bound, and is filled before the scan | `seed 2` and `seed 3` | 3.7 | 1.6 |
| A cell with over 16 centers is split at its first query, others after 3 queries per child; a long list's dominating center comes from a sample | List scans and cell splits | 4.0 | 3.2 |
| Decimals are decoded by a product and two fused multiply-adds instead of a division | `divideInts` | 1.29 | 0.70 |
| All of these and the schedule below | All rounds at scale 1, with decoding | 36.0 | 27.1 |

The second row was measured with a limit of 24 centers and 4 queries, and without the sample. A C program confirmed that the product equals the quotient
for every significand up to 2^30 and every exponent.

## The schedule above three dimensions

Mean cost of three job seeds, in units of 10^12, on two inputs of 2M points in 32 dimensions with k = 500.

| Candidates per center | Rows per candidate in `weigh` | Rows per center in the last Lloyd pass | Input 1 | Input 2 |
|---|---|---|---|---|
| Release 1 | | | 144.65 | 143.47 |
| 4 | 64 | All | 144.80 | 143.41 |
| **5** | **48** | **1,000** | 144.50 | 142.93 |
| 6 | 32 | 1,000 | 144.43 | 143.02 |
| 8 | 20 | 1,000 | 144.32 | 142.96 |

Reclustering is quadratic in the candidates, so 5 is the choice. The sampled pass adds an estimated 0.1% where more candidates gain nothing, as for one Gaussian.

## Without a gain

| Attempt | Result |
|---|---|
| Decoding only the sampled rows in `seed 1`, `weigh` and `lloyd` (commit 94650222) | About 2% of an 80M-row job: gathering a value's bytes costs nearly as much as the vectorized loops over a stride of 10 to 20. Removed |
| An iterative k-d tree search from the query's leaf; a branch-free distance test in its leaves | 0.40 and 0.38 s against 0.34 s. Ward's searches visit 5 leaves each |

## Result

Commit 915eaee1, from CSV to result on 16 cores of an idle machine (EPYC, family 25, without AVX-512), with the new seed 6421.
Each figure is the median and range of three alternating runs, in seconds. Its results passed `verify-batch`.

| Input; 16 workers of 256 MiB | Release 1 | Now | Cost against release 1 |
|---|---|---|---|
| 8M x 2, k = 5,000 | 0.83 (0.81-0.88) | 0.84 (0.82-0.90) | 0.5% lower |
| 80M x 2, k = 5,000 | 1.47 (1.38-1.62) | 1.62 (1.54-1.67) | 0.6% lower |
| 2M x 32, k = 500 | 1.14 (1.13-1.16) | 1.12 (1.11-1.24) | 0.2% lower |

| Input; 2 workers of 8 GiB | Winnow | Native | Ratio | Target |
|---|---|---|---|---|
| 8M x 2 | 0.58 (0.54-0.59) | 0.59 (0.58-0.60) | 0.97 (0.92-1.01) | Under 1 |
| 80M x 2 | 1.28 (1.24-1.29) | 0.92 (0.89-0.98) | **1.35** (1.31-1.45) | Under 1 |
| 2M x 32 | 0.87 (0.86-0.89) | 0.60 (0.58-0.64) | **1.47** (1.35-1.50) | At most 1 |

On seed 4, an earlier series gave ratios of 0.93, 1.29 and 1.25. The native 32-D time differed most, at 0.69 s.

## What limits the misses

The times of the rounds are from the earlier series.

- **80M rows.** The rounds take 0.14, 0.14, 0.14, 0.22, 0.10 and 0.23 s. Even `lloyd`, which uses a tenth of the rows, must read, verify and decode all of them, so
  I estimate a floor of 0.5 s for six scans. With about 0.3 s until the first round starts, that is nearly the native time. The native solver samples from memory and scans once.
- **32 dimensions.** The rounds take 0.04, 0.06, 0.24, 0.05, 0.07 and 0.16 s. Loading and `measure`, which any schedule needs, take 0.41 s. Half of `weigh` is
  reclustering. The native solver's cost is 1.6% higher there, and 3.6% in 2 dimensions.

## The target of 0.75 for release 4.0.0

The night's k-means jobs took 0.97 to 1.06 of the CPU time of release 3.0.0. One pass of `bench/tasks` on a busy machine gave these seconds for their 150M rows:

| Decoding, six scans | `seed 1` | `seed 2` and `seed 3` | `weigh` | Reclustering | `lloyd` | `measure` |
|---|---|---|---|---|---|---|
| 2.9 | 0.3 | 3.0 | 4.3 | 1.0 | 2.1 | 4.8 |

The profile is flat. The largest symbols are the search among four packed centers, at 7 to 8% of the two jobs with k = 5,000, and the single-precision kernel, at 12% of the others.
Sums in registers would save about 40% of that kernel and need the incubating Vector API, for about 2% of all. Stored samples would save most of three scans, but change every result.
Neither was built, and the target is missed.
