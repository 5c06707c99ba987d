# k-means: a third seeding round

## Problem

With about one center per city and steep city sizes, the cost was 2 to 9 times scikit-learn's. One
round of sampling by distance spends its points on the costliest missed cities, and misses small
cities near covered ones. Its cells of 1/500 of a distance also gave a distant group one candidate.

## Schedules

All runs use the real tasks in one process, with the same candidate cap. Figures are the median and
the worst of 5 to 7 seeds, divided by the median of 5 seeds of scikit-learn 1.9 with its defaults.

| Shares of the seeding rounds | Cells in round 2; in round 3 | Lloyd passes | Zipf 1.2, 1M rows, k = 1,000 | Zipf 1.7, 8-D, k = 200 | Uniform, against the old cost |
|---|---|---|---|---|---|
| 1/3, 2/3 (old) | 1/500 | 2 | 9.0, 13.4 | 3.5, 5.8 | 1.000 |
| 1/3, 1/3, 1/3 | 1/500; 1/500 | 1 | 0.99, 1.17 | 0.99, 1.08 | 1.003 |
| 1/4 four times | 1/500 in all | 0 | 0.92, 0.92 | 0.84, 0.84 | 1.012 |
| 1/4, 1/4, 1/2 | 1/16; 1/500 | 1 | 0.92, 0.92 | 0.84, 0.90 | 1.000 |
| **1/4, 1/4, 1/2** | **1/4; none** | 1 | 0.92, 0.92 | 0.84, 0.84 | |
| 1/6, 1/3, 1/2 | 1/8; none | 1 | 0.92, 0.92 | 0.84, 0.84 | |

A third round alone was not enough: its worst seeds reached 1.17, and 1.3 on 3M rows. Much coarser
cells in the second round closed that gap, because a missed city then takes a few points whatever its
cost. Cells in the last round only did harm: groups nested three levels deep cost 400,000 times more
with them. With a sixth in the first round, one seed of a steep 8-D input was 23% above the others.

I first took the estimate that permits row sampling from the last round only. By then every city has
a candidate, so the cost looks even, and `weigh` sampled one row in 32. A city of 10 rows then weighed
1, and 4M rows with exponent 2.5 cost 1.8 to 2.3 times the reference. The lower of the two rounds'
estimates gives 0.90.

The third round needs a minimum priority too. I designed a Good-Turing estimate from the second
sample, and dropped it unbuilt: when the remaining cost lies in a few small cities, it is correct and
still leaves the sample short. The first round's costs, clamped at their median, were safe, but 48 tasks
wrote 380,000 points for a sample of 15,500. Discounting each of those costs by the chance that the
second round missed its group gives 60,000, and the same final costs.

Sampling in the pass that weighs keeps a round free for a second Lloyd pass, but its points get only estimated
weights. I compared it in a NumPy prototype that reclusters with scikit-learn, over 3 seeds and four inputs. Its medians
were 1.007, 0.996, 0.960 and 1.010, against 1.005, 0.984, 0.955 and 1.006 for a third round with one pass. That is close,
so it could give large inputs their fifth round back. I did not build it, because `weigh` would then have to filter every row.

## Keeping six rounds

Three seeding rounds, `weigh`, a Lloyd pass and `measure` leave no round for reclustering after
several reducers. Dropping the Lloyd pass costs 1% on even inputs. One reducer would merge 62M records
on 2,000 workers when rows are not sampled. So every map task of the next round reclusters, which
takes no longer than one task doing it. The planner chooses that only if merging takes four times as long
as reclustering: on 48 one-core workers the repeats took 12 of the job's 22 core-seconds.

Small inputs lose their second Lloyd pass. In 32 dimensions that raised the cost by 0.2% to 0.4%. A
step of 1.35 instead of 1.7 recovers 0.2% to 0.3%. A lower stopping gain in Hartigan's method and other
shares recovered nothing. 30% more candidates recover 0.6%, but change the cap.

I accepted that loss until one Gaussian in 40 dimensions, with 50 rows per center, cost 1.0% more. Above
three dimensions, the second round now draws all remaining candidates, and keeps them if they leave half of
the cost. A Lloyd pass then replaces the third round, and that input is within 0.1% of its old cost. A test on
the bounding box, which would decide after the first round, cannot tell such inputs from moderately separated cities.

## Result

Cost divided by scikit-learn's median over 3 to 5 seeds. Winnow ran 5 seeds before, and at least 6 after.

| Input | Before: median, worst | After: median, worst |
|---|---|---|
| Zipf 1.3, 8M rows, k = 5,000 | 14.8, 15.7 | 0.935, 0.936 |
| Zipf 1.7, 3M rows, k = 500 | 9.0, 12.5 | 0.909, 0.917 |
| Zipf 1.2, 1M rows, k = 1,000 | 9.0, 13.4 | 0.916, 0.919 |
| Zipf 2.5, 4M rows, k = 100 | 0.99, 1.26 | 0.902, 0.910 |
| Zipf 1.5 | 2.5, 2.9 | 0.922, 0.931 |
| Zipf 2 | 1.09, 1.49 | 0.901, 0.901 |
| Zipf 1, very tight | 0.934, 0.938 | 0.935, 0.937 |
| Zipf 1.1, four cities per center | 0.929, 0.932 | 0.927, 0.930 |
| Zipf 1.6, two centers per city | 2.7, 2.9 | 0.940, 0.944 |
| Zipf 1.4, sorted by one coordinate | 1.7, 3.0 | 0.931, 0.942 |
| Zipf 1.4, Pareto tails | 2.3, 2.7 | 0.928, 0.930 |
| Zipf 1.8, 1-D | 0.879, 0.885 | 0.875, 0.894 |
| Zipf 1.7, 8-D | 3.5, 5.8 | 0.838, 0.838 |
| Zipf 1.6, 32-D | 2.3, 2.9 | 0.866, 0.866 |
| Cities nested in regions | 2.1, 2.9 | 0.925, 0.930 |
| Radii over 8 orders of magnitude | 1.14, 13.1 | 0.927, 0.934 |
| One tight site and 20 distant groups | 1.7, 1.9 | 0.878, 0.882 |
| The same in 8-D | 0.989, 0.992 | 0.964, 0.965 |
| One site of 4M rows and 30 towns | 1.19, 1.21 | 0.943, 0.948 |
| One Gaussian, 40-D | 1.009, 1.010 | 1.009, 1.009 |

On the generator's inputs, the median cost is between 0.6% lower (8M 2-D points) and 0.3% higher (uniform 2-D
points, and 32-D cities on one seed of two) than before.
