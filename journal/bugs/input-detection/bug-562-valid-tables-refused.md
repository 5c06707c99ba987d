# Bug 562: Valid tables are refused

Found by model testers.

## Symptom

A Delta table of 1,000 files was refused after 60 overwrites without a checkpoint. An Iceberg table with a separate `write.metadata.path` "was copied in part". A null list in a row that `--where` rejects refuses the job.

## Cause

`DeltaLog` kept every removed name. `IcebergTable` took any directory named `metadata` for that of a copy. The Parquet readers require one list length before any condition applies.

## Fix

The log keeps 64-bit hashes, so about 190,000 changed files fit on workers of 256 MiB, and the refusal names a checkpoint. Forgetting a name once its `add` has been passed was rejected: a file can be added twice, and its older `add` would return.
Paths are not relocated if the table names another metadata path.

The null list was fixed with [bug 1023](bug-1023-rejected-parquet-row-refuses-job.md).

## Tests

`TableMetadataTest.readsADeltaTableWhoseRemovedNamesExceedTheListingLimit` and `readsIcebergMetadataOutsideTheTable`. `RowConditionTest.ignoresTheNullListOfARejectedRow` covers the list.

## Cost

Two names have one hash with a probability below 1e-6 per listing at the limits, which would omit a live file.
