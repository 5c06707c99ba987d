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
