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

## Remaining gaps

- The task is mostly serial, and 40% of its profile is cache misses on the table. On a loaded host with 4 one-core workers,
  loading and computing took about 2.4 times as long as greedy on the neighbor graph, and 3 to 4 times on the grid. An idle host was not measured.
- A uniform sample of a dense graph has few edges of the low-degree vertices. Preferring the edges of unmatched vertices needs
  their count after the greedy rounds, which would take one more round.
- Sparse ids take 32 bytes per vertex, so 4M of them do not fit a 256 MiB worker.
