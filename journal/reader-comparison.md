# The stricter readers compared with release 2.0.0

The fixes of bugs 29, 34, 35, 77, 89, 91, 94, 100, 105, 111 and 121 add refusals. This comparison checked that ordinary files are still read.

## Sample files

Both releases ran one batch of 285 jobs on a local cluster of 3 workers. The inputs were 79 files and directories: public graphs, point sets and Parquet
samples, and the small exports that earlier releases had misread. All but two large ones were run both as a forest and as k-means with k = 1, the small ones also
with `--max-invalid-fraction 0.5`. Eleven further jobs had options such as `--columns` or `--initial-centers`.

| Outcome | Jobs |
|---|---|
| Results equal byte for byte | 131 |
| No result from either release, as for a graph that is run as points | 153 |
| Read only by 2.0.0 | 1 |
| Different results | 0 |

The one job is k-means on a table of pings, whose ids `source` and `destination` 2.0.0 took for coordinates. The refusal prints the `--columns` value for that reading.

After the fixes of bugs 174, 204 and 205, a batch of 488 jobs on all 122 files and directories gave 290 equal results and no different one. Only that table was newly refused.

## Rewritten files

String edges, positions and initial centers were each rewritten in 40 to 45 forms, as spreadsheets and other programs save them, and read through `InputReader`.
Of the 125 files, 95 gave the expected rows, 22 had a defect and were refused with its cause, and 7 lacked rows or a column on purpose and were read accordingly.
One differed only because the test program printed its ids in an ASCII locale.
