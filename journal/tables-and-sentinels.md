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
