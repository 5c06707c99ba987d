# Bug 514: A missing value becomes data, and a pandas range index is overlooked

Found by model testers. It includes the failing inputs 5 and 7 of release 4.0.0.

## Symptom

The `-` of a W3C log became a vertex that joined unrelated servers, and `\N` became a city. A data frame with the range index `source` and the columns `b,c` was read as the edges `b`-`c`.

## Cause

The text layout had no null marker. pandas stores an index of consecutive integers only as a range in its metadata, which was skipped.

## Fix

A file with a `#Fields:` directive has `-` as a null, for ids and conditions. Spelled nulls in a side input's text are missing values. The Parquet inspection resolves the columns once more with a named range index,
and refuses the file if that index would get a role. Reading the range was rejected, because every reader would need a column without chunks.

## Tests

`LogFormatTest.readsTheDashOfAnExtendedLogAsAMissingValue` and `ParquetInputTest.refusesAPandasRangeIndexOnlyIfItHasARole`.

## Cost

One comparison per string id in text. A range index in a role needs `to_parquet(index=True)`.
