# Staying close to a previous result

## Problem

With 3% of the rows changed, a fresh run replaces far more of its answer than the change justifies. Starting from the old centers does not follow a new market.

## Decisions

| Job | Options | Chosen |
|---|---|---|
| Forest | Rewrite all edges with reduced weights, as pair weights do: two more rounds, a second copy of the input, and no sorted runs. Add the reduced links as further edges: two more rounds. Reduce while reading: a table in every task, and no sorted runs either | The forest of the graph with reduced links is the forest of (minimum forest + reduced links). So the plans run unchanged, and one round follows |
| Matching | The same wrappers. They take two rounds from the weight windows, which then fall back to ranks, where a reduced weight means nothing. Keeping pairs by a rule before the matching misses a new light edge between two old pairs | The greedy task merges the sorted previous pairs into its window. It writes true weights and the changes as it goes, and the search for the pairs shares the round that samples weights |
| k-means | Lloyd passes from the old centers move every site a little | The swap search of [kmeans-sites](kmeans-sites.md), on the old centers and those of a fresh seeding |

- w - F |w| is not monotonic in floating point, so one sort would not serve both orders. The product w (1 -+ F) is.
- Threads prune a window at times that vary. Only an edge that is still live may advance the previous pairs, or two attempts would end at different ones.
- A removed link can have a name that the input lacks, even if the input has only addresses. The last round reads the previous file's names too.
- A new center could land on a removed one, and was then listed as both added and removed. It now becomes that center.
- On unchanged data, the first version replaced 81 sites to remove 0.05% overflow. With the tolerance of 0.25% it replaces 46, for cost that the first search had missed.

## Changes

Rows get a new jitter, or viewers are replaced, with probability 3%. F is 0.1, and `verify` accepted the results.

| Input | Fresh | `--previous` | Cost against fresh |
|---|---|---|---|
| Forest, 12M edges, 99,999 links | 701 | 149 | +0.03% |
| Matching, 12M edges, 245,000 pairs | 4,679 | 867 | -0.13% |
| The same with 3% of the edges removed and 3% added, 99,000 pairs | 13,620 | 11,397 | +1.6% |
| 5M viewers, k = 5,000 | Not counted; centers have no identity | 2 | +0.09% |
| The same with 20,000 facilities and a capacity of 2,000 | 867 | 38 | -0.1% |
| 3% more viewers in a new market | | 67 | +0.2% |

The third row is the weak case: each of about 3,000 vanished pairs frees two vertices, which take the partners of others.

## Time

Seconds of all rounds, on four workers of 1 GiB that shared 3 cores of a machine with a load of 70 to 230. The usual size has single runs of the first version. Ten times that size has three alternating runs,
whose digests equal those that `verify` accepted.

| Input | Fresh | `--previous` | Ten times: fresh | First version | Now |
|---|---|---|---|---|---|
| Forest, 12M edges, 100,000 vertices | 0.2 | 0.9 | 2.0, 1.6, 1.6 | 5.2 | 4.8, 4.3, 4.7 |
| Matching, 12M edges, 500,000 vertices | 0.3 | 0.7 | 2.7, 2.6, 2.7 | 10.1 | 6.3, 5.2, 6.1 |
| k-means, 5M viewers | 1.2 | 1.7 | 3.3, 3.2, 2.6 | 7.9 | 6.3, 6.2, 5.4 |

The first version lacked a Bloom filter before the table of links, its prefetching, and the batched search for a row's cell. The load varied too much to separate their gains.
Every map task builds the whole table on one thread, which took about 40% of the forest's round before the prefetching. That will dominate at 125M links, which were not run.

On workers of 256 MiB, a forest of 3M links and a matching on 4M sites ran with a peak of 222 MiB. A forest of 4M links is refused; it needs 98 MiB of task memory.

## Faults

A batch of seven jobs had candidates, previous centers, both, and previous links and pairs with integer ids and with names. Its tables were byte-identical on 4 healthy workers, on 4 of which three were
killed and restarted in turn (19 reruns, 11 adopted tasks), and on 64 at an input fraction of 0.2 with five kills (256 reruns). `verify-batch` accepted them.

Another 68 random jobs had ties, negative and huge weights, four kinds of ids, 1 to 40 dimensions, thresholds from 0 to 1, and previous results of another k or type. `verify-batch` accepted all.

## Verifying the threshold of k-means

A result does not say which site replaced which. `verify` therefore checks the sum: the gain over the previous sites must exceed F times a lower bound on the removed sites' own costs.
That bound counts only the rows to which no previous or added site is nearer. Their whole previous cost is no bound, because an earlier swap may have taken rows from them.

I ran 300 random jobs of 1 to 40 dimensions, 300 to 40,000 rows, k up to 200 and F from 0 to 1, half of them with candidates. In 136 of the 137 that the check applied to, the gain was at least 2.4 times the required one.
The other was the job's fault: it had swapped a site for less overflow by estimated loads, and made both the cost and the overflow worse. So I ran 600 small jobs with tight capacities.

| Search | Rejected of 600 | Added sites |
|---|---|---|
| Every survey may swap | 7 | 1,427 |
| A later survey confirms swaps that only less overflow justifies, or restores the previous sites | 1 | 1,395 |

The mean overflow was 3.2% for both. The remaining job has 40 dimensions and 10 rows per site. There a row's nearest open site may not be among the 8 of its cell, so even surveyed loads are estimates.
I did not weaken the check for it, and assumed that exact measurements need a further round. The next section shows that they do not.
A job with other than k valid previous sites has no measured start, and is not confirmed.

## Exact surveys of the open sites

The checker was right. A cell mixed rows with different nearest open sites, so a survey overstated the cost of the previous sites and misstated their loads. Swaps then seemed to gain what they did not.

With `--previous`, `SiteCells` now moves a row to a cell of its nearest open site if that site does not define the row's cell. All rows of a cell then share their nearest open site, and so does their centroid, because Voronoi cells are convex.
The surveyed cost is exact, and the estimate after a swap is an upper bound. Rounds, task memory and the shuffle's bound are unchanged. The triangle inequality skips the second search where it can.

The original job was not kept, so I generated new ones: 300 uniform rows, k = 30, 120 candidates, capacities of 12 to 24, F from 0 to 1, and 2 to 4 rounds. A copy of `ThresholdChecker`'s rule judged them, not `verify` itself. Each cell has the value before and after the change.

| Jobs | Rejected | Added sites | Mean overflow | Mean cost |
|---|---|---|---|---|
| 300 in 40 dimensions | 3; 0 | 2,428; 1,964 | 1.96%; 2.36% | 1,238.6; 1,240.6 |
| 600 in 2 to 8 dimensions | 1; 0 | 6,500; 6,341 | 0.33%; 0.33% | 44.6; 44.7 |
| 200 in 40 dimensions, without candidates, 6 rounds | 4; 0 | 5,069; 4,355 | | 733; 767 |

After the change, none of 900 jobs in 40 dimensions was rejected. The search finds fewer swaps there, probably because a moved row no longer shares a cell with the rows near its candidate.
`SiteSelectionTest.appliesTheChangeThresholdInManyDimensions` has the three rejected jobs, and fails on the old code. The figures for k-means with `--previous` above and in the benchmarks precede this change, and its effect on time was not measured.

## Ties between sites

A row that was equidistant from two sites counted for the first candidate in a survey, and for the lowest `center` in the result. Previous sites keep their centers, so the orders differ, and a survey could confirm less overflow than the result had.
The copy of the checker's rule rejected 12 of 600 jobs on integer grids, but it gave ties to a removed site, which `ThresholdChecker` never did. That one added a tied row to all its sites and to the total once for each, so it could err in both directions.

Now the lowest center wins everywhere, which was already the documented rule of results and of `overflow_fraction`. The order of the candidates would not depend on the open sites, but would give `point_count` and assignments a second rule.

- `SiteCells` numbers the k open sites as `SiteOutput` would, and moves a tied row to a cell of the lowest center. `DemandAssignment` keeps that choice. A site that opens during the search loses ties in the estimates.
- The checker numbers the previous sites with its own code, and counts each row once in the total weight. It applies the rule to integer coordinates with squared distances below 1e8. Other ties may be decided by rounding, so they still count for all their sites, as an upper bound.

The earlier generator was not kept. The new jobs have 300 rows on grids of 2 to 5 dimensions, k = 30, 120 distinct candidates, shuffled previous sites, F from 0 to 1, and 2 to 4 rounds. `ResultVerifier` judged them. Each cell has the value before and after the change of the algorithm.

| 600 jobs with capacities of | Rejected by the old checker | By the new checker | Added sites | Mean overflow | Mean cost |
|---|---|---|---|---|---|
| 10 to 16 | 0; 0 | 1; 0 | 6,521; 6,248 | 4.12%; 3.97% | 503.3; 503.7 |
| 12 to 24 | 0; not run | 0; 0 | 5,900; 5,512 | 0.87%; 0.80% | 481.2; 484.7 |

After the change, the new checker also accepted 600 jobs with repeated candidates and 600 with unshuffled previous sites, and agreed on every `overflow_fraction`. 200 jobs with real coordinates chose the same sites as before.
`SiteSelectionTest.appliesTheChangeThresholdOnAnIntegerGrid` has the rejected job, and fails on the old code. Only jobs with both candidates and a previous result change. Their surveys need 8 more bytes per candidate, and the effect on time was not measured.
