# Skipping invalid rows

The problem: one failed probe refused a whole night's input. Skipped edges must still add their vertices, and the default path must not get slower.

| Decision | Options | Chosen, and why |
|---|---|---|
| Where rows are dropped | In each reader; or readers mark values and one filter follows | One filter. The text and Parquet readers work by column, so neither knows a whole row, and the default path has no filter |
| How an integer id is marked | A bitmap beside each batch; or a reserved value | -2^63, which a skipping job refuses as an id. A bitmap would have to pass through every reader and the partition writer |
| How a skipped edge keeps its vertices | Two self-loops; or the same row with an infinite weight | The weight. Two self-loops would store more records than the input has rows, and raise the input-fraction cap. Both algorithms already exclude such a row |
| Where excluded rows are counted | In each algorithm's first scan; or during loading | Loading, and only if the job has a weight limit. Plans differ in which scan comes first |

Numbers out of range or with digit grouping are not skipped. They usually mean a misread column, and skipping them
would remove, for example, exactly the weights above 1,000.

On 20M edges with 1% invalid weights, a forest and a matching have the digests of the same file with those weights above
`--max-weight`. Loading took 0.37-0.45 s against 0.20-0.28 s, in single runs on a shared host. Invalid ids and coordinates leave
the vectorized parser for one row, and invalid weights do not.
