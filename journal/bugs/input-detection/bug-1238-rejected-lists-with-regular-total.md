# Bug 1238: Rejected lists refuse a job if their lengths add up to the regular count

Found by a model tester, who reviewed the fix of rejected Parquet rows.

## Symptom

The lists `[1]` and `[1, 1, 1]` in rows that `--where` rejects refused a job on points of two dimensions with `INPUT_MALFORMED`.

## Cause

Only the value count of a row group decided whether its lists were read one at a time.

## Fix

If the reader of regular lists meets another length, the row group is read again one list at a time, without the rows that were already passed on.
Using that reader for every row group with a rejected row would have slowed regular inputs. Now only a row group that was refused before is read twice.

## Tests

`RejectedRowTest.ignoresRejectedListsWhoseLengthsAddUpToTheRegularCount`, `readsEachRowOnceIfALatePageHasIrregularLists` and `refusesASelectedListThatARejectedOneMakesUpFor`.
