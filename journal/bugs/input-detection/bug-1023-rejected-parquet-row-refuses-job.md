# Bug 1023: In Parquet, a row that `--where` rejects refuses the job

Found by a model tester.

## Symptom

A latitude of 999 refused the job despite `--where 'lat <= 90'`, as did a negative weight, a fractional id or a long id in a rejected row. CSV succeeded.
A rejected unsigned id beyond the signed range made all ids strings, as in bug 1024.

## Cause

The readers validated all rows of a group before the filter removed the rejected ones, and the inspection took types and list lengths from the statistics of all rows.

## Fix

`RowSelector` has the mask, and a reader consults it only once a value has failed, so the decoding loops are unchanged.
A row group whose value count shows lists of other lengths is read one list at a time. `ParquetInspector` takes the length from the first selected list, and tests whether a selected id is large.

A rejected list still refuses the job if it exceeds the limit of dimensions.
The checks for row numbers and times among inferred columns still see rejected rows; `--columns` avoids them.

## Tests

`RejectedRowTest.readsParquetAsWithoutItsRejectedRows` and the tests after it. `ignoresRejectedListsWhoseLengthsAddUpToTheRegularCount` passes since the fix of [bug 1238](bug-1238-rejected-lists-with-regular-total.md).

## Cost

With conditions and lists or large unsigned ids, the inspection reads the tested columns up to the first selected row.
