# A model's review of the answers of release 4.0.0

A model that wrote none of the code since 400cda44 compared jobs on local clusters with its own Python solutions, and with release 3.0.0.

## Wrong answers

All were in `--where` on text, unsigned and wide decimal columns. `verify` shares the readers, so it could not see them. `RowConditionTest` has each kind.

| Condition | Value | Before | Now |
|---|---|---|---|
| `x < 5ms`, `x < 2,5` | `10.5` | Selected, by bytes | Refused |
| `x > 100` | `1,200` | Dropped as text | Refused |
| `x < 2027-01-08` | `2/1/2027`, `1801440000` | Selected, by bytes | Refused |
| `x >= 2027-01-08` | `NULL` | Selected, by bytes | Dropped |
| `x >= 2027-01-08T02:00:00Z` | `2027-01-08 03:00:00 UTC` | Dropped, by bytes | Selected |
| `x = 9223372036854775808` | Its neighbors | Selected, as the same double | Exact |
| `x > 100` | `inf` | Dropped, but selected in Parquet | Selected |

Refusing every text under a numeric condition was rejected, because `rtt < 100` is the natural way to drop `timeout`. `status != ok` still selected the text `NULL`, `\N` or `NA`; [table-snapshots](table-snapshots.md#nulls-in-text) has the later fix.

## What agreed

| Subject | Jobs | Reference |
|---|---|---|
| Forests of 8M to 280M edges: ties, negative, -0.0, 17-digit, mixed and drifting weights, components, unused, offset and sparse ids, a heaviest bridge, duplicates, self-loops | 27 | The files of 3.0.0 |
| The same kinds at 14M edges, with forced extensions | 34, of which 32 extended | The files of 3.0.0 |
| `--previous`, `--different`, pair statistics and `--where` combined, with 5 kinds of ids and 9 styles of side files | 345, of which 4 had 14M edges | Kruskal and greedy matching in Python, with the `changes` table in the small ones |
| `--candidates`, `--max-load` and `--previous` of k-means | 94 | Sites, counts, Euclidean cost, overflow and changes, but not the quality of the choice |
| `--where` on 13 column types in Parquet, CSV, JSON Lines and directories | 178 | Python |
| Tables that delta-rs 1.5.0 and PyIceberg 0.11.1 wrote, with deletions, old snapshots and, in Iceberg, renamed columns | 180 | Those libraries' scans |
| Snappy pages that pyarrow wrote | 40 | The written values |

A repeated request id with a changed option, side file or Delta version never attached.

Wrong guess: that a large input suffices for `extend prefix`. On 2 or 3 workers the cost model never chose one, even for 280M edges on 4.3M vertices.
The forced runs used a private build that lowered `MsfPlanner`'s two size thresholds, and in which `PassSelector` took a random offered extension. They had up to three extensions, with and without an early end.

Not covered: faults, input fractions below 1, S3, the API and the Python client, tables that Spark wrote, and the speed and quality targets.
