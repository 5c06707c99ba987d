# Bug 1236: An Iceberg job that loads during the upgrade reads the snapshot's old schema

Found by a model tester, who reviewed the fix of bug 510.

## Symptom

Two columns were renamed after a table's last snapshot. A job of release 4.0.0 that was `LOADING` at the upgrade succeeded with the weights of the other column.

## Cause

Release 4.0.0 logged a bare snapshot id, and read the current snapshot with the table's schema. Since bug 510, a bare id selects the snapshot's own schema.

## Fix

`ListingDigest.schemaLogged` marks the new entries. For an unmarked one, the listing takes the table's schema if the snapshot is still current, and the driver logs the complete id.
If the table has a later snapshot, and its schema is not that of the logged one, nothing shows which schema the first listing had. The job is then refused with `INPUT_CHANGED`.
The comparison of a repeated request uses the same selection.

Ignoring the unmarked entry was rejected, because the job would read a later commit, also of a Delta table.

## Tests

`TableMetadataTest.resumesALoadOfRelease4WithTheSchemaOfItsListing` covers the listing. The upgrade of real processes has only the tester's script, which now passes.

## Cost

One component each in `ListingDigest` and `FileSelection`, and the refusal above.
