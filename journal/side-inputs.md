# Named side inputs

## Problem

Release 3.0.0 had one side input, `--initial-centers`, whose columns were those of the main input. Vertex tables, candidates and previous results need several per job,
with string ids, attributes and columns found by name. The engine must still know no algorithm.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| How a job names one | A field of the specification for each; or a parameter of the algorithm | A table parameter, so the CLI, manifests and the API need no code for a new one |
| How its rows reach the tasks | Inside the specification, which has 64 KiB; or through the loader of the main input | The loader. Formats, uploads, replicas before acceptance and reloads then exist once |
| Which columns are read | The main input's options; or a declaration | A `SideDeclaration` of the algorithm. `--columns` and `--where` describe another file, so they do not apply |
| Jobs that 3.0.0 accepted | Migrate their state; or read it as it is | Their state names no side table, so all side runs are the initial centers |

Vertex names in a side input are hashed like those of the main input, but take no part in its detection of collisions. A name that only the side input has
could therefore stand for a vertex, with a probability of 2^-64 for each pair of names.

## Identical results

One batch of eight jobs covered weight windows, `--different` with dense ids and with names, both pair statistics, and `--where` on Delta, Iceberg and CSV.
Its inputs had up to 8M rows. Workers had 256 MiB. Seeded faults killed and restarted workers and coordinators while the batch ran.

| Workers | Runs | Processes killed in the runs with faults | Result files |
|---|---|---|---|
| 4 | 1 without faults, 3 with | 3 workers, 1 coordinator | Identical |
| 64 | 1 without faults, 3 with | 4 workers, 1 coordinator | Identical to those of 4 |

`verify-batch` accepted all eight results. The largest resident set of a worker that was alive at the end was 215 MiB.

## Planning without the files

`plan` refused most side inputs. Reading them would give exact sizes, but they must have the ids or coordinates of a main input, which `plan` lacks. It assumes their sizes instead, and prints them.
