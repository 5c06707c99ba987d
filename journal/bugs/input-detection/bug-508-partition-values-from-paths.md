# Bug 508: A table's partition values come from directory names

Found by a model tester.

## Symptom

`--where` returned another day of a Delta table that Spark had written outside UTC, and dropped Iceberg files that were imported from other directories. A quoted number was compared as text.

## Cause

Nothing read `add.partitionValues` or a manifest's `partition`. Both the listing and the reader parsed the path, without the column's type.

## Fix

The listing tests each file's values from the metadata, with the schema's type (`TableColumns`). The snapshot tells the readers which columns were tested that way. A partition column is read as data only if the listing
has seen its value in every file's directory, and is refused otherwise. So Delta tables with random prefixes or mapped partition names are now readable.

Values in each `InputFile` were rejected on paper: its encoding is part of stored digests and of the HTTP API, and each listing would grow.
If only some files of an imported Iceberg table have an identity value, or its type is stored as bytes, a file without the column is refused.

## Tests

`TableMetadataTest.takesDeltaPartitionValuesAndTheirTypesFromTheLog` and `readsAnImportedIcebergFileByTheTable`. Both scripts pass.
In one comparison, 240 jobs had random conditions on 24 random histories that deltalake 1.5.0 and PyIceberg 0.11.1 wrote, with checkpoints, deletions, renames, changed partitions and old snapshots. All had those libraries' rows.

## Cost

A partitioned Delta checkpoint is read up to two more times, for one column pair each. A snapshot has its column names once more. Neither was measured.
