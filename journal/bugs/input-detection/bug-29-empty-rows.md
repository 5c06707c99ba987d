# Bug 29: rows of nulls were dropped without being counted

The model tester of the inputs area found it. A `lat,lon` export in which 600 of 1,000 rows were `,` succeeded with 400 records and
`skipped_record_count` 0, also with `--max-invalid-fraction 0.01`, and the row numbers of the assignments were shifted.

## Cause

`RowParser` took every line without a value for a blank line, because spreadsheets pad their exports with such lines.

## Fix

A line without values that has the field count of a record is an invalid row if a record follows it in its file. That covers every
delimiter, `"",""`, and the blank line that stands for a null in a table of one column. `RecordScanner` counts a run of such lines and decides
at the next record. It reads beyond its split for that, so the outcome does not depend on the split size.

At the end of a file, a spreadsheet's padding and a row of nulls are the same bytes. Without `--max-invalid-fraction` only the padding is a valid reading, so such
rows are skipped. With it they are counted. The first fix skipped them there too, but then an export that sorts nulls last passed any limit, and
the row numbers of later parts were shifted. Blank lines at the end, and empty rows around the title of a file without a header, are always skipped.

## Earlier releases

A reload must reproduce the digest of the accepted load. `TextDialect` has a new `ruleVersion`, which is 0 in a layout that 2.0.0 stored, and the readers
apply the old rules to such a layout. This holds for bugs 34 and 35 too. `LegacyLayoutTest` covers it. In addition, the jars of 2.0.0 stored the
layouts of 1,906 combinations of a file, a job shape and options, and the new readers returned the same records for each.

## Evidence and cost

`EmptyRowTest` fails without the fix in 8 of 9 cases; the ninth is the spreadsheet that must still be read. The script `null_rows_dropped` exits with 0.
`PointTextTest.readsOneDimension` had a blank line between two values, which is now refused; that line moved to the end of its file.
Six cases of `EmptyRowTest` failed while trailing rows were not counted. Their expected counts rose, as did one in `InvalidRowTest`.

A padded spreadsheet may exceed a small `--max-invalid-fraction`. A file with an empty row between records now needs `--max-invalid-fraction`. The stored layout has an appended component.
