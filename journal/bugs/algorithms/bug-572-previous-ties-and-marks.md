# Bug 572: A previous edge loses a decimal tie, or its byte order mark

A model tester suspected both. Unit tests confirmed them.

## Symptom

With the default threshold, an edge of 0.99 replaced a previous one of 1.1, although it gains exactly 10%. A name that starts with U+FEFF lost it when a CSV result was read as `--previous`.

## Cause

The reduced weight had binary rounding errors. Readers remove a byte order mark from each line, for concatenated files.

## Fix

The reduced weight is computed from the shortest decimals and rounded once, also in `verify`. The job does that only within 16 units in the last place of the other weight.
A previous result with string ids keeps inner marks. I did not quote such names in results, because that would change the CSV of published ones.

## Tests

`LinkSearchTest.linkWinsADecimalTie`, `PreviousResultTest.checksTiesAndRowOrder` and `SideTableTest.keepsTheByteOrderMarkOfAPreviousName`.

## Cost

Decimal arithmetic for each tie in the job, and for each row of a previous edge in `verify`. I did not measure it.
