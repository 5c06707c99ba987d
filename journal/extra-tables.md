# Components, row ids and declared parameters

The problem: a forest did not say which hosts are cut off, and assignments named rows only by number. Both tables are as large as the
vertex set or the input. Each earlier option had also been a special case in the algorithm, the command line, the batch directory and `verify`.

## Declarations

An algorithm lists its `Parameter`s, and a flag may name a table. The other three places read that list. The checkers stay in `reference`,
selected by table name, because they must share no logic with the algorithms. A table without a checker fails `verify`.

## Components

| Option | Outcome |
|---|---|
| A further round that reads the forest | Not built. The production forest already plans 6 rounds on 2,000 workers. The forest also lacks isolated vertices, so the input would be read again |
| The last merge task writes the table | Not built. One task would write every row, after its range of the forest |
| **Further tasks beside the last stage** | Chosen. That stage's input has every vertex, because an excluded edge is kept as long as it is the only one to name a vertex |

Each task repeats the joins, and writes one slice. Dividing the joins too would take a round, so the tasks are at most 8.

**Order.** Rows ascend, and a component is named by its lowest vertex, so the table depends on neither the seed nor the plan. For sparse ids
the order of the forest's hash table would have saved a pass and a sort, but would change with that table's layout. The hash set, both sort buffers and the
union-find structure share 16 bytes per vertex, which is what the last merge needs anyway.

**Input fraction.** The table is vertex state, like the labels of a prefix and the unmatched list. As records, a tree would store 8 copies
of its input, and the default fraction has room for 7.1 from 13 workers on. Sparse graphs, which have the most components, would be refused (derived).

**Wrong guess:** that a plain concurrent union-find would be fast enough, because it needs no sort. It was slower than the merge beside it, and the driver
duplicated its tasks as stragglers. Single tasks on a host at a load of 60 to 70:

| Step | Own union-find, not warmed up | The forest's kernels, and one warm-up job |
|---|---|---|
| Join 47M edges on 16M dense ids | 5.3-7.0 s | 2.0-2.7 s |
| Sort 3.4M sparse ids | 0.75-2.4 s | 0.14-0.64 s |
| Number and join their 6M edges | 1.5-2.5 s | 1.1-1.7 s |

**Verification** needs no union-find. Equal labels on every edge make each label a union of components, and the verified forest gives their number.

## Row ids

| Decision | Options | Chosen, and why |
|---|---|---|
| Where ids are stored | A second stream; or a last column of the points | The column. Skipping, replication, reloading and the cap then need no change, and no stored format changes. Every round decodes the ids |
| Their type in a text file | From the first rows, as for vertices; or text | Text. An id is only copied, so guessing would refuse `007` after `12` for no gain |
| Wide Parquet | A window of ids; or a reader that stays open | The reader. Strings have no fixed width |

An id that starts with `=` is written unchanged, as a vertex name is. A prefix for spreadsheets would break the join that the table exists for.

## Checked at size

On 16 workers of 256 MiB, one batch had a forest of 16M vertices, a forest of 3.4M host names, a matching of 4M sites and 18M assignments with string ids.
All 8 files were identical after two workers were killed during it. SciPy's components of the host names equal the table's.
