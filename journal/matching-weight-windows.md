# Matching by exact weight

## Problem

Release 3.0.0 matched about 2n of the lightest edges by weight, and gave the other vertices a random neighbor. On the generator's graph of 12M edges and
200,000 sites the mean pair was 11.9 ms, where sequential greedy matching gives 1.8 ms.

Random ranks bound the rounds for any graph, and weights do not. The result must also be the same on every cluster, and no job that 3.0.0 admits may be refused for its rounds.

## Where a window ends

A window needs a limit edge that leaves at most 4n **live** edges before it, and which edges are live is known only after the previous window.

| Option | Decision |
|---|---|
| A sampling round before each window | Two rounds per window, so at most three windows, and none to spare for a fallback |
| Each map task writes its lightest live edges, as in a forest's prefix | No sampling round. But the windows then depend on the splits, and so would the point of the fallback |
| Sample the edges that are live at the start of a round | That is one window late: the next window would have about an 80th of its bound |
| **One sample, which each greedy task filters with its new matching** | **Chosen.** Its live edges give the next limit, and their count bounds all live edges |

A window ends at the s-th live sampled edge. Release 3.0.0 had s = 128 and used half of the bound; s = 1,024 uses 78%. The task holds those s edges, and the smallest cap lets it buffer 512.
Admission implies a buffer of over 1.6 times the square root of the rows, so s follows that root. The sample has an eighth of the load limit, which lowers s again on dense graphs.
From about K^2 / 2,400 distinct edges on, even s = 128 exceeds that eighth. The sample then has at most about 600,000 edges or 38n, and a job whose task memory is too small for both is refused.

## When to fall back

A further weight window runs if the sample proves that such windows finish in time, or if rank windows for the present live edges would still fit afterwards.
The rule counts those rank windows for a load of K, which every admitting cluster has. A cluster with more memory could continue for longer, but would get another result.

I first tried to keep `--max-rounds` out of the rule. A job with `--max-rounds 3` on large workers has one rank window and no spare round, and 3.0.0 admits it. So the limit has to be part of the rule.

## Measured

Four workers of 256 MiB and one core, on a busy machine. Seconds of `winnow run` in four alternating runs; `verify` confirmed each exact result.

| Edges, sites | Seed | Windows | Mean pair: before, after | 3.0.0 | Now |
|---|---|---|---|---|---|
| 12M, 200,000 | 811 | 2 | 11.9, 1.77 | 0.85-0.98 | 0.83-1.13 |
| 60M, 2.4M | 812 | 2 | 9.87, 2.78 | 2.11-2.28 | 2.12-2.42 |
| 50M, 200,000 | 813 | 3 | 12.8, 1.04 | 1.41-1.61 | 1.48-1.82 |

The medians differ by at most 4%, against a target of 30%. The new build also has other changes of the engine, so these ratios are not the algorithm's alone.

At 120M edges of Parquet and 2M sites, on three cores, the median of four alternating runs was 7.4 s against 10.7 s for 3.0.0, of which computing took 2.3 and 2.8 s.
`verify` confirmed the exact result, which took 3 rounds. Within the new build, computing took 2.1 and 2.6 s by weight, and 1.4 and 1.3 s with `--edge-order random`.

Wrong guess: that cliques with equal weights would be exact within six rounds. Ties are ordered by id, so a window takes all edges of a few vertices, and the test needed more rounds.
