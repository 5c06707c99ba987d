# Bug 206: three wrong inputs equal valid ones

**Found by** the model tester of the inputs area, and in the list of earlier leads.

**Symptom.** A job succeeds on fewer rows, on a shortened value, or with ids as a coordinate.

**Why no fix is possible.** A reader sees names, metadata and bytes. Each wrong input has an ordinary one in which all of those are equal, so any rule refuses both or neither.

| Wrong input | Equal valid input | What a refusal would exclude | Remedy |
|---|---|---|---|
| `part-0.csv`, while `part-1.csv` is staged elsewhere | A complete export of one part | Every directory without `_SUCCESS`, such as those of DuckDB and pandas. Waiting does not help, because the export may have died | `--wait-for-input` requires the marker; `--min-records` |
| `2,3,25` and a line feed, cut after `2,3,2` | A file whose last weight is 2 | Every file without a last line terminator, which CSV does not require | `--wait-for-input`, or gzip, zstd or Parquet, which show their end |
| `patient,dose` with unordered five-digit ids | `income,dose` with the same values; neither name is known | Every integer coordinate with an unknown name. No list of names is complete | `--columns` |

Where there is evidence, the input is refused: a visible `_temporary`, a file that changes while it is read, a known name, or ascending ids (bugs 35 and 205).

**Tests.** The three tests of `UndetectableInputTest` were expected to fail, because nothing was refused.

**Closed.** [Strict input](../../sealed-inputs.md) refuses all three, so those tests pass, and without it they are a documented limit.
