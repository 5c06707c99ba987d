# Bugs 1024 and 1033: A row that `--where` rejects decides how the others are read

Found by a model tester.

## Symptom

The rejected first row `1,unknown,0,failed` made all ids strings, so `21` and `21.0` were two vertices, and a matching had both (1024).
A second header with another column order was rejected like a row, and the records below it gave wrong edges (1033).

## Cause

The inspection did not apply the conditions to its sample, and the header checks saw only selected rows.

## Fix

`RowFilter.selectRecords` filters the sample. The selected rows decide the kinds of the fields, the id type, the checks of roles, and the decimal mark if they have one.
A field without a selected value is described by all rows. If that makes the ids strings, `StringIdCheck` refuses a second spelling of a number ([bug 1234](bug-1231-regressions-of-selected-samples.md)).
Reading on to the first selected row was rejected, because one worker might then read the whole input.

A rejected row with two column names or the names of two endpoints, and no number, is refused as a second header, unless it equals the first.

The delimiter, the quoting, the header and the members of JSON Lines still come from all rows, because a condition cannot be applied without them.

## Tests

`RejectedRowTest`.

## Cost

A job with conditions examines the outer bytes of each field of a rejected row. Mixed ids after a sample without a selected row may need `--id-type`.
