# Matching: fewer unmatched sites

The problem: on 4M sites with 8 near neighbors each, greedy matching leaves 6% of the sites without a backup, and on a grid
9.4%. The target was a tenth of that, within 6 rounds, 3 times the time and 1.5 times the mean latency, with one result on every cluster.

## Options

| Option | Outcome |
|---|---|
| Karp-Sipser on a sample, then filtering | Not built. It ignores weights: a random one of 8 neighbors is about 1.9 times as far as a greedy mate (derived). It also needs filter rounds afterwards |
| Streaming passes with one level of search trees each | Not built. A grid needs 20 or more passes, and each would fetch the shuffle again |
| An adjacency array of 4n edges | Not built. At least 40 bytes per vertex do not fit 4M sites on a 256 MiB worker |
| **Augment the greedy result, with 3 neighbors per vertex** | Chosen. One round, 16 bytes per vertex, and no filtering, because no vertex loses its mate |

## Steps

Each cell has the unmatched sites and the mean pair weight as a multiple of the greedy one. The generated grid has
latency weights, whose links between cities are far heavier than the rest.

| Version | 8 neighbors, 4M sites | Generated grid, 4M sites |
|---|---|---|
| Greedy | 240,446; 1 | 376,350; 1 |
| The first 3 neighbors by rank, 3n sampled edges, 4n visits, any weight | 470; 1.29 | 312; 2.24 |
| The lightest 3 neighbors, phases with weight limits, 2.25n edges, early stop | 20,038; 1.18 | 20,106; 0.97 |

Wrong guess: that starting from the greedy pairs would be enough to keep the weight low. It is on geometric graphs, but
long unweighted paths cross the grid's heavy links. A weight class of 8 bits fits beside a 23-bit vertex number, so limits
on a path's added weight cost no memory.

The first version spent over a third of its search time on the last 1.4% of the gain, and its search took 1.4 s on a loaded host. The search now
stops once it has reached a twelfth and made n visits. Small graphs get 1M more visits, so they come close to the maximum.

Other graphs of 1M sites, with the final version:

| Graph | Greedy | Now | Mean weight |
|---|---|---|---|
| Grid, uniform weights | 93,488 | 2,038 | 1.22 |
| Grid, log-normal weights | 93,592 | 1,948 | 1.15 |
| 8 neighbors in Zipf-sized cities, sparse ids | 60,014 | 3,118 | 0.96 |

## The sample

The rank fraction comes from a sketch of the distinct edges, which extra tasks of the first round compute. With the row count
instead, a grid whose links are probed 10 times would keep only a ninth of its edges. The sample's ranks are independent of
the greedy order, in which the unmatched vertices have few early edges.

## The time

On an idle host the first version missed the target of 3 times. Its task merged the sample twice in rank order, only to be deterministic, and so
visited the table at random. Each step below was timed in single tasks on a loaded host, on the generated grid.

| Change | Step | Before | After |
|---|---|---|---|
| The table keeps the 3 greatest links in any order, so the runs are sorted by id and read without a merge | Fill the table | 1.0-1.2 s | 0.25-0.34 s |
| The table also collects each pair's least weight, and one scan writes the pairs | Find and write the weights | 0.6-0.7 s | 0.2 s |
| A search loop without branches | Search | 0.6-0.7 s | No gain |
| Up to 64 trees grow as one forest, so that their cache misses overlap | Search | 0.80-0.85 s | 0.42-0.48 s |

Wrong guess: that mispredicted branches limited the search. A level has 2 to 8 nodes and waits for two misses.
Sparse ids now take one more pass, because their numbers must not depend on the order either.

`bench/maximize-pairs --seed 4127` on an idle host with 16 workers of 256 MiB, in six runs that alternated between cf9165c5 and 99bf6bf2. The time is loading and
computing, and every result was verified. The maximum is from LEMON's blossom algorithm.

| 4M sites | Unmatched: greedy, option, maximum | Mean weight | Time before | Time after |
|---|---|---|---|---|
| 8 nearest neighbors | 239,684; 19,970; 0 | 1.19 | 2.9 (2.6-3.4) | 2.1 (2.0-2.5) |
| Grid, latency weights | 375,182; 18,990; 0 | 0.97 | 3.6 (3.3-3.8) | 2.4 (2.2-2.6) |
| Grid, uniform weights | 372,100; 30,980; 0 | 1.18 | 3.8 (3.0-4.1) | 2.7 (2.5-2.8) |

The benchmark prints four digits. With 8 neighbors in Zipf-sized cities, greedy matching leaves 239,358 sites, the option 19,938 at 0.98 times the weight,
and a maximum matching 2,326. LEMON takes 20 to 25 s for a neighbor graph.

Greedy matching uses all cores of a worker. These are the ratios of nine runs on 4 workers of 2 GiB and 4 cores, on the idle host:

| Version | Neighbors | Latency grid | Uniform grid |
|---|---|---|---|
| **One thread** | 2.4 (2.1-2.7) | 2.6 (2.4-3.0) | 2.8 (2.6-3.0) |
| Visited bits in the table (35b4cc9c), and both passes on all cores with a lock per vertex (9e49dbf0) | 2.3 (2.0-3.4) | 2.5 (2.3-3.0) | 2.6 (2.2-4.5) |

Both changes were reverted: the medians are within the ranges, and the worst runs are slower. The warm-up does not reach the locks, which is the likely cause.
The visited bits alone showed no gain on a loaded host, although the bitmap had 40% of the search's profile.

## Remaining gaps

- The task is serial, so the ratio may exceed 3 on workers of more than 4 cores. The worst run on 4 cores was 3.01.
- A uniform sample of a dense graph has few edges of the low-degree vertices. Preferring the edges of unmatched vertices needs
  their count after the greedy rounds, which would take one more round.
- Sparse ids take 32 bytes per vertex, so 4M of them do not fit a 256 MiB worker.
