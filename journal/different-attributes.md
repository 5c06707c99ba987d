# Pairs with different attributes

## Problem

`--different` must give the result of the prefiltered input, within six rounds, and for 4M vertices on workers of 256 MiB.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Where edges are excluded | While loading; in a round of its own; or in each scan of the matching | In each scan, by a wrapper. The loader knows no algorithm, and a round would rewrite the input and leave one window less |
| What an excluded edge becomes | Nothing; or two self-loops | Two self-loops, so its endpoints remain vertices, and are listed as unmatched |
| How values are compared | Short hashes; or dictionary codes | Codes. Colliding hashes would exclude an edge that the prefiltered input has |
| When the table is encoded | In a round before the first; or during it | During it. The first round reads the table as loaded, and later rounds read the codes |
| A vertex that the table lacks | Treat it as different from all; or refuse | Refuse. Only a scan finds it, so acceptance waits up to 10 s for the first round. After that the job fails with the same reason |

## Measured

Four workers of 256 MiB and one core, on three cores of a busy machine. Seconds of `winnow run` with `--different city,provider`.

| Input | Without the option | With it |
|---|---|---|
| 30M edges of CSV, a quarter of them excluded, 4M sites; one warm run | 2.9; prefiltered 2.7 | 5.1 |
| 120M edges of Parquet, 2M sites; three alternating runs | 8.1, 5.9, 7.5 | 12.7, 10.7, 11.8 |

Both took 3 rounds. For 4M sites the result file equals that of the prefiltered input, and the table's broadcast has 53.5 MiB in the first round and 11.5 MiB later.
`verify` accepts it, and rejects the unfiltered result. About half of the added time is the load of the table, which is not optimized.

## Equal after a fallback, and with more pairs

Exact greedy results were equal from the start. The others depended on the statistics of all rows: the row count sets the sample of the weight windows, the vertex count their size,
and both set the sample and the numbering of `--maximize-pairs`. Sites that lose all their edges change the vertex count and the id range.

| Option for the windows | Decision |
|---|---|
| Filter or count in a round of its own | One window less than the prefiltered job, so it falls back where that is exact |
| Windows that depend only on the set of edges, for all jobs | Every weighted matching would oversample, and a sketch that fits a summary needs a margin of a fifth of each window |
| Only the row count, in the summaries | Equal only if every site keeps an edge |
| **The sampling round recomputes the loader's statistics** | **Chosen.** The right sample rate is known only afterwards, so map tasks write the highest possible one, 2.3%. The reduce task reads each sorted run only up to the true rate |

Pair statistics use the same recount, because the combined input has lost the row count of the prefiltered one.

The loader counts names by their text, which a task takes from the vertex table ([bug K24](bugs/algorithms/bug-k24-different-after-fallback.md)).
One case remains, which needs sites without any valid edge: a job whose rows fit one window is exact, even where the prefiltered job, with fewer vertices, is not.

For `--maximize-pairs`, I first meant to reproduce the loader's counts too. That needs the exact number of vertices with a valid edge, which is a second shuffle of vertex sets, and still fails for names.
Instead the round now depends only on the edges, for all jobs. The first round sketches their endpoints, and the reduce task numbers exactly the endpoints of its sample, at the cost of one more pass over it.
Vertices without a sampled edge no longer count toward the search's target. Results can differ from those of release 3.0.0.

With the recount disabled, three of the five tests that fall back failed. The other two had the same sample rate with and without the filter, so one of them got more rows.
On the grids of `bench/maximize-pairs`, the unmatched sites stayed at 18,990 and 30,980. On the neighbor graph they rose from 19,970 to 20,500, but its greedy matching has changed too. I did not time the recount or the added pass by themselves.
