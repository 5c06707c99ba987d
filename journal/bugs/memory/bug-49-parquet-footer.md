# Bug 49: The Parquet export of a wide result crashes every worker

Found by the model tester of the clients area.

## Symptom

An export of 750 centers in 4,096 dimensions ended each worker that ran its last part with `OutOfMemoryError`.

## Cause

The writer built Thrift objects for every column of every row group, and then buffered the serialized footer twice.

## Fix

`ParquetLayout` gives Thrift lists that create each entry on access, and the footer goes to the output in pieces. The sizes of earlier
row groups are kept as differences, which take about one byte per column. The file's bytes are unchanged, so an export of 2.0.0 can be resumed.

`cancel` still does not affect an `EXPORTING` job, as documented.

## Tests

`ResultFormatTest.streamsTheParquetFooterOfAWideTable` fails without the fix. The script exits with 0, and its job succeeds.

## Cost

None measured.
