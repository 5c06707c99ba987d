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
