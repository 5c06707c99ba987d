# Table snapshots and conditions

## Who reads a table's metadata

| Option | Decision |
|---|---|
| The formats' libraries, in the client | The Python client and the HTTP API would need them too. Only workers may have the S3 credentials, and a file list exceeds the 64 KiB of a specification |
| The libraries, on a worker | A worker of 256 MiB has no memory to spare for their classes. I did not measure them |
| **Small readers in the listing task** | **Chosen.** They use the existing JSON and Parquet readers, and an Avro decoder of about 190 lines |

The test tables were written by deltalake 1.5.0 and PyIceberg 0.11.1. Deletion vectors, delete files, column mapping and multi-part checkpoints are tested only with edited metadata. V2 checkpoints are untested.

- The first listing is recorded with its snapshot, so a successor driver and a reload read the same files after a later commit.
- Row-level deletions are refused by name. Applying them needs row positions in every reader, and a join for equality deletes.
- Iceberg files are pruned by the bounds in the manifests. Directory names are escaped and transformed, so they are no evidence.
- Data files are immutable, and the metadata has no entity tags. I first sent `If-Match: *`, which S3Proxy rejects, so their reads are now unconditional.

## Where a condition is evaluated

A condition applies before values are validated, because a rejected row often has no weight. Text rows therefore take the general row parser instead of the fast scanner,
and a Parquet row group gets a bitmap. Jobs without `--where` keep their loops.

## Measured

Four workers of 256 MiB and one core, on three cores of a busy machine; forests. `status = ok` keeps 90% of the rows, and one day is a tenth of the partitions.

| Load seconds for 30M rows; one warm run | All rows | `status = ok` | One day |
|---|---|---|---|
| CSV, 1 GiB | 1.3 | 2.7 | 2.4 |
| Delta, 429 MiB | 1.0 | 1.6 | 0.3 |
| Iceberg, 326 MiB | | 2.4 | 0.4 |

| Seconds of `winnow run` for 120M rows; three alternating runs | All rows | `status = ok` | One day |
|---|---|---|---|
| Plain Parquet parts | 7.5, 6.3, 5.5 | | |
| Delta | 7.3, 6.2, 6.2 | 10.9, 8.7, 9.6 | 2.0, 1.9, 1.8 |

Jobs without these options load as fast as at the preceding commit: medians of 1.09 and 1.08 s for 30M rows of CSV in 20 alternating runs, and 0.54 s for both with 10M rows of Parquet in 5.

Equal selections gave equal digests in all formats. A condition on a string column doubles the load time; evaluating it once per dictionary entry is the next step.
