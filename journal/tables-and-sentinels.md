# Tables, vectors and sentinels

**Problem.** Release 3.0.0 succeeded with a wrong answer on small synthetic inputs in common layouts. An Iceberg `data` directory, a Hive ACID table,
a Dask overwrite and the glob that our own Delta refusal advised each gave a forest of weight 3 instead of 30. Spark's sparse vectors gave a k-means
cost of 16.75 instead of 40. A ping of -1 gave a weight of 9 instead of 30.

## Tables

The old rule looked only above `KEY=VALUE` directories, and took a glob as consent. A glob cannot know which files are current, and Delta's random
prefixes and Hudi's `2027/01/08` partitions have no `=`. `TableFormats` now examines every ancestor, of the real path too. A snapshot reader can replace its refusal.

| Way to examine an S3 ancestor | Requests for each | Outcome |
|---|---|---|
| One prefix lookup for each format | 5 | Not built |
| One delimited listing of all entries | 1 for 500 entries, unbounded | Not built |
| The first delimited page, and a prefix lookup only for a name that sorts after it | 1, at most 5 | Chosen. Listing `parts/` takes 5 requests instead of 3 |

- `metadata/` alone is no evidence, and neither is `2027-01-08.metadata.json`. Hive's write ids must have 7 digits, so `base_20270108` stays a date.
- The ordinary access check would be the obvious bound for the ancestors. But it resolves every root for a path outside them, and one may be a hung mount.
  So the walk stops at the root that contains the input.
- Refusing every directory with `_metadata` would refuse ordinary Dask exports. Neither client has a Thrift decoder, so `ParquetSummary` finds the
  paths by their encoding. A summary that lists no file proves nothing. A Spark part without a row group is not listed, and is refused with the remedy.
- A reload lists again, so a new rule would fail an accepted job. It skips these checks, which its digest makes safe.

## Vectors

One column mixes sparse and dense rows, so the lists have no fixed length, which `WindowReader` needs to resume within a page. `VectorReader` instead advances the
four leaves together. The size comes from the first row, because statistics may be absent. A layout of rule version 1 still reads the leaves as they were accepted.

## Latencies and keys

A reader could refuse the first negative latency, but the row in the message would depend on the task order. The load already computes the minimum weight,
so admission checks that. It costs nothing, and accepted jobs never repeat it. `winnow plan` reads no input, so it has nothing to check.

An exact test for distinct integers needs a shuffle, so the inspection reads a prefix. With 1,000 rows, uniform integers over a range of 180,000, such as
salaries, are all distinct with probability 0.06. With 16,384 rows that is negligible up to a range of 10^7. Only columns without a duplicate in the first sample are read further.
Three tests had declared 1,000 distinct integers an ordinary coordinate; each now has one duplicate.

## Independent review

A model that did not write this design reviewed it. The invariant: no job reads a file that the metadata around it may have removed, or a value whose name or encoding gives it a second meaning.

- **Real tables.** Overwritten tables of `deltalake` and `pyiceberg`, including Iceberg's object-storage layout, were refused through directories, globs, single files and links.
  Some of these were repeated as uploads, on `worker://`, on the mock S3 server and in Python, with the same outcome. No file of Spark, Hive, Hudi or Paimon was tested.
- **A wrong answer, fixed.** PyArrow's `partitioning=["day"]` names directories by bare values, and `_metadata` was compared only with `KEY=VALUE` directories. A data set that was written twice gave a weight of 3 instead of 30.
  A file as deep as a listed part is now compared too. An input that names one such directory is still read as it is, since nothing marks it as a partition.
- **A second gap, found by reading and fixed.** The summary repeats a path for each column, and the second `x=1/0.parquet` vouched for a stale `0.parquet` one level up.
- **Integer features.** Ages, incomes (1,200 and 5,000 rows) and populations beside a fraction are read, in CSV and Parquet. Sizes of around 500 MB in bytes had no duplicate in 16,384 rows,
  and need `--columns`, where 3.0.0 read them. They cannot be told from keys, so that stays.
- **Latencies and vectors.** A -1 was refused under 10 latency names, as FLOAT and as a duration, with string ids and with `--max-invalid-fraction`. Mixed sparse and dense vectors gave the cost of the same points as lists,
  also as initial centers and on S3.
- **Upgrade.** A running 3.0.0 job on a glob in a Delta table lost both replicas of a block after the upgrade. It reloaded, and gave the digest of 3.0.0. `InputListerTest` now covers the worker's part.
  With the replicas lost before the upgrade, the job failed with `INPUT_LOST`, where 3.0.0 reloads. The cause was the checksum migration, which waited for the files.

Committed tests fail when the table, staging, vector, key or latency check is disabled. The changed tests are as strict as before: each input that is now refused has a refusal test of its kind, and the request count is still exact.
