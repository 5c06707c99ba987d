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
still leaves the sample short. The first round's costs, clamped at their median, do not have that fault.

## Keeping six rounds

Three seeding rounds, `weigh`, a Lloyd pass and `measure` leave no round for reclustering after
several reducers. Dropping the Lloyd pass costs 1% on even inputs. One reducer would merge 62M records
on 2,000 workers when rows are not sampled. So every map task of the next round reclusters, which
takes no longer than one task doing it. The planner chooses that only if merging takes longer than reclustering.

Small inputs lose their second Lloyd pass. In 32 dimensions that raised the cost by 0.2% to 0.4%. A
step of 1.35 instead of 1.7 recovers 0.2% to 0.3%. A lower stopping gain in Hartigan's method and other
shares recovered nothing. 30% more candidates recover 0.6%, but change the cap.
