# Bug 509: A table's root is read at a failed commit, as a dropped table, or by an obsolete log

Found by model testers. It includes K10.

## Symptom

Jobs succeeded with uncommitted rows, with the rows of a dropped predecessor, and with those from before a migration from Delta to Iceberg.

## Cause

The highest Iceberg metadata version counted as current, and a Delta log outranked any Iceberg metadata beside it.

## Fix

`IcebergVersions` reads a root only at a provably committed version; see [table-snapshots](../../table-snapshots.md). A root with both formats is refused unless the Delta table declares UniForm.
`--snapshot` or the metadata file selects one.

## Tests

`TableStoreTest.readsARootOnlyAtACommittedVersionWithoutSuccessor` and `TableMetadataTest.refusesARootOfBothFormatsUnlessTheSnapshotDecides`. The three scripts pass.

## Cost

A Delta listing without `--snapshot` takes two more S3 requests. Users of a catalog must pass its metadata file or a snapshot.
