# Bug 1261: An Iceberg job of release 4.0.0 cannot reload after a later commit

Found by a model, in a test of the fix of bug 1236.

## Symptom

An accepted job had `--where` on a column that was renamed after its snapshot. After the upgrade, a further commit and the loss of its blocks, it waited for its source with "names no column".
Without the commit or without the condition, the reload gave the right result.

## Cause

The job stored a bare snapshot id. Once that was no longer current, the listing bound the conditions to the snapshot's own schema.

## Fix

If the conditions of release 4.0.0 do not fit that schema, the listing takes the table's. The schema only prunes files here: the stored layout reads them, and the digest checks the records.

A reload can still fail if the condition's column has yet another name by then, or if its name denoted another column in the snapshot's schema and that prunes a loaded file. This follows from the code, and was not run.

## Tests

`TableMetadataTest.listsAReloadOfRelease4ByARenamedColumnAfterALaterCommit`. All four cases above pass on real processes.
