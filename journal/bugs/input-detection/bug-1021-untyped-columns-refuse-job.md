# Bugs 1021 and 1027: A column without values in one part refuses the job

Found by a model tester.

## Symptom

PyArrow gives a column of only `None` the Null type, and such a part "has numbers, but in the first part it has strings" (1021).
A column that a table gained later could not be selected, even if `--where` rejected all older rows (1027).

## Cause

The Null type was read as INT32. Columns were matched before the conditions were bound, and only among the stored ones.

## Fix

`NullColumns` treats both as columns of nulls that fit any type and meet no condition. An Iceberg column with an `initial-default` is not null, and is still refused.
The inspection prefers a part whose selected columns have types and whose rows can match. A file may also store a table's partition column that the first file omits.

Without `--columns`, a table is still refused if its first file with possible matches lacks a column that a later one has.

## Tests

`ParquetPartTypeTest.takesNoTypeFromAColumnOfNulls`, `TableMetadataTest.readsAColumnThatWasAddedLaterAsNull` and `readsATableOfWhichOnlySomeFilesStoreThePartition`.

## Cost

The inspection may read the footers of up to 257 such parts. `TableSnapshot` has one more component.
