# Table snapshots and conditions

## Who reads a table's metadata

| Option | Decision |
|---|---|
| The formats' libraries, in the client | The Python client and the HTTP API would need them too. Only workers may have the S3 credentials, and a file list exceeds the 64 KiB of a specification |
| The libraries, on a worker | A worker of 256 MiB has no memory to spare for their classes. I did not measure them |
| **Small readers in the listing task** | **Chosen.** They use the existing JSON and Parquet readers, and an Avro decoder of about 190 lines |

The test tables were written by deltalake 1.5.0 and PyIceberg 0.11.1. Spark 4.0.0 wrote those with V2 checkpoints and the one of a Hadoop catalog.
The suite tests deletion vectors, delete files, column mapping and multi-part checkpoints only with edited metadata. One run on seven such tables from Spark gave the right weight or refusal for each.

- The first listing is recorded with its snapshot, so a successor driver and a reload read the same files after a later commit.
- Row-level deletions are refused by name. Applying them needs row positions in every reader, and a join for equality deletes.
- Iceberg files are pruned by the bounds in the manifests. Directory names are escaped and transformed, so they are no evidence.
- Data files are immutable, and the metadata has no entity tags. I first sent `If-Match: *`, which S3Proxy rejects, so their reads are now unconditional.

## Which version is committed

The first version read an Iceberg root at its highest metadata version. A catalog commits by swapping its pointer after the file is written, so a failed or running commit leaves such a file too.
PyIceberg's `StaticTable` reads a root only through `version-hint.text`. `HadoopTableOperations` commits by renaming to `vN`, and follows consecutive versions from the hint.

| Option | Decision |
|---|---|
| The highest version, with a note | A wrong answer by default |
| Its predecessor in `metadata-log`, which was committed | Stale after every successful commit |
| Either, if both have the same snapshot and schema | Only a change of properties qualifies, and the catalog may have moved the metadata since |
| Ask the catalog | Glue, Hive, REST and JDBC each need a client and credentials on the workers |
| **Read `vN` files, or a hinted file without a successor; otherwise refuse** | **Chosen.** The refusal prints each candidate file, and `--snapshot` |

- A file system table that is registered in a catalog continues with `00000-UUID`. The old rule then kept reading the last `vN`. Mixed names are now refused.
- With `--snapshot`, any metadata file that lists the snapshot gives the same data files. Its current schema may be uncommitted, so the snapshot's own is used.
- Delta's log has only committed versions, so the same fault there is a stale read. `catalogManaged` is a reader feature and was refused already. Coordinated commits are only a writer feature, so the staging directory is now listed.
  Spark 4.0.0 creates an empty `_staged_commits` in every table, so its existence is no evidence.

## Nulls in text

`status != ok` selected `NULL` and `\N` in CSV, although it drops the nulls of the same table in Parquet.

| Option | Decision |
|---|---|
| All ten spellings are nulls | `region != EU` silently drops North America |
| All ten are refused | Every export of MySQL or Hive is refused |
| A quoted literal means text | SQL users write `!= 'ok'` by habit, so that is no evidence |
| **Seven are nulls; `NA`, `N/A` and `None` are refused where they decide a row** | **Chosen,** with `--null-markers` for each reading |

Files are skipped by their directories before any is opened. A file with other values in a column of the directory's name showed that this had lost rows. Such a value now refuses the job.
Refusing every file that has both was rejected, because writers may store the partition columns too.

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
