# k-means: the split of rounds and the reclustering method

Six rounds must cover seeding, weighing, reclustering and the final measurement, and the split may
depend only on the input and the options. Costs below come from the real tasks run in one process,
with one seed unless stated. Inputs are `winnow generate points --seed 7`.

## Reclustering

2M points in 2 dimensions, 750 cities, k = 1,250, 10k candidates, no Lloyd pass:

| Method | Cost |
|---|---|
| Greedy k-means++ (8 trials), then 30 weighted Lloyd iterations | 2.538e9 |
| Ward merging alone | 2.450e9 |
| Ward, then 30 weighted Lloyd iterations | 2.434e9 |
| Ward, then 2 passes of Hartigan's method | 2.421e9 |
| Ward, then Hartigan until a pass gains under 0.1% | 2.420e9 |

In 32 dimensions (200,000 points, 200 cities, k = 100, median of 3 seeds) greedy k-means++ gave
1.268e13 and Ward with Hartigan 1.045e13. With 20 Gaussians and k = 100 they gave 16,570 and 16,439.
Greedy k-means++ never won; it is in commit b2bf76c. We had expected Ward to lose in high
dimensions, and it gains most there.

Ward left poor local minima for small k. On Spambase with k = 20, over 101 seeds, the cost relative
to the scikit-learn median was 0.992 (median) and 1.030 (worst). Eight trials that add five
clusters, refine and merge back gave 0.972 and 0.991, for 27 ms more. Making every row a candidate
gave 0.992 and took ten times as long.

## Candidates and Lloyd passes

The 2-D input above:

| Candidates | No Lloyd pass | One pass | One pass with step 1.7 |
|---|---|---|---|
| 3k | 2.614e9 | 2.522e9 | 2.500e9 |
| 4k | 2.491e9 | 2.441e9 | 2.427e9 |
| 6k | 2.444e9 | 2.414e9 | **2.406e9** |
| 10k | 2.420e9 | | |

One change at a time, from 6k + 1,000 candidates (4k + 300 in 32 dimensions), a third of them from
the first round, and all rows weighed:

| Change | 2.2M x 2, 750 cities, k = 1,250 | 200,000 x 32, 400 cities, k = 200 |
|---|---|---|
| None | 2.641e9 | 9.748e12 |
| Half from the first round | 2.642e9 | 9.755e12 |
| A sixth (2-D) or a fifth (32-D) | 2.658e9 | 9.728e12 |
| 10k candidates | 2.637e9 | 9.694e12 |
| 20k candidates | 2.632e9 | |
| 20k candidates and 30 rounds | 2.614e9 | |
| 5 rounds (no Lloyd pass) | 2.681e9 | |
| 3 rounds (no second seeding round either) | 2.844e9 | |
| Weighing half the rows (130 per candidate) | 2.646e9 | |
| Weighing a quarter (65 per candidate) | 2.653e9 | |
| **Spark 4.3 ML, same file** | **2.901e9** | **11.05e12** |

A third seeding round was not measured.

## Sampling rows

4M points in 2 dimensions, k = 250, median cost of 3 seeds:

| Rows used | Cities | Pareto tails | Cauchy | CPU on cities, ms |
|---|---|---|---|---|
| All | 2.771e10 | 1.325e11 | 93,310 | 1,107 |
| An eighth in `weigh` | 2.769e10 | 1.329e11 | 94,594 | 749 |
| Also a sixth in `lloyd` | 2.772e10 | not measured | 95,951 | 668 |

We first accepted 2.8% on Cauchy data for 40% less work. In 32 dimensions, 45 rows per candidate cost
nothing (9.732e12 against 9.745e12).

### Against sequential k-means++

2,252,800 rows, with (dimensions, k) of (1, 100), (2, 10), (2, 100), (2, 400) and (8, 100). `weigh`
used one row in 3 to 8, and `lloyd` one in 1 to 8. The reference is the median of 3 seeds of k-means++
with up to 40 Lloyd iterations, stopped at a gain below 0.01%. The ratio is our worst of 15 runs.

| Input | Cost ratio |
|---|---|
| Single outliers up to 1e30 away | 0.925 |
| Generator's outliers | 0.963 |
| Cauchy | 0.966 |
| Pareto tails | 0.968 |
| Log-normal | 1.001 |
| Offset of 1e14 | 1.001 |
| Integer lattice | 1.031; the cost is 0 with fewer than k distinct points |

Sampling missed on **repeated outliers**: cities plus far points that each occur a few times. A
single outlier is a candidate of weight exactly 1, but one that occurs 5 times weighs 1 or 9. Now
`seed 2` estimates how many rows account for the cost, from its 64 points of highest priority, and
later rounds sample only if there are many. Worst ratio of 3 seeds:

| Far points | Copies of each | Dimensions | k | Always sampling | With the estimate |
|---|---|---|---|---|---|
| 30 | 1-30 | 2 | 10 | 1.336 | 0.821 |
| 30 | 1-8 | 2 | 10 | 1.106 | 0.905 |
| 150 | 1-8 | 2 | 100 | 1.057 | 0.643 |
| 150 | 1-8 | 8 | 100 | 1.094 | 0.760 |
| 1,000 | 1-8 | 8 | 100 | 1.117 | 0.913 |

These inputs have under 4 effective rows per candidate. The first 13M rows of the night's 80M-row
and 50M-row inputs have 18 and 16, and the count should grow with the rows. The limit is 15. The
estimate counts a far point once however often it occurs, which errs toward using every row. It uses
the distances to the first round's candidates, so a large cluster that this round missed can mask
the outliers.

## Misses

- Against Spark, on the 2-D cities the cost is 9.0% lower, not 10%. With 20k candidates and 30 rounds it is 9.9%
  lower, so no split of six rounds is likely to get there.
- With far fewer clusters than centers in 32 dimensions (20 cities, k = 200) the cost is 0.4%
  higher: 5.412e12 against 5.390e12. Splitting a high-dimensional Gaussian converges slowly, and
  Spark runs 20 Lloyd passes to our 2. More candidates do not help (5.415e12 with 10k).

## Public data

The default 6 rounds, 201 seeds each; cost divided by the reference.

| Data | k | Reference | Best | Median | Worst |
|---|---|---|---|---|---|
| s1 | 15 | Lloyd from the authors' labels | 1.0000 | 1.0000 | 1.0000 |
| s3 | 15 | same | 1.0000 | 1.0001 | 1.0006 |
| a3 | 50 | same | 1.0000 | 1.0000 | 1.0001 |
| birch1 | 100 | same | 1.0000 | 1.0000 | 1.0001 |
| Spambase | 20 | scikit-learn median | 0.971 | 0.972 | 0.991 |
| Spambase | 50 | same | 0.919 | 0.928 | 0.946 |
| Spambase | 100 | same | 0.938 | 0.950 | 0.964 |
| cities15000, planar | 100 | same | 0.951 | 0.965 | 0.986 |
| cities15000, geographic | 100 | same | 0.952 | 0.966 | 0.980 |

The k-means|| paper's Spambase costs are 1.06 to 1.14 on this scale.

## Sampling distinct points

Sampling rows lets a few frequent values fill a round, so an input with fewer than k distinct points
could lose a rare one. The sample therefore holds distinct points. The driver can then no longer
compute the exact prefix that the reducer needs, because tasks may have sampled the same points. It
cuts each run into three tiers instead, and the reducer stops at the first that fills the sample.
