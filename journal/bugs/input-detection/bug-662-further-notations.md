# Bugs 662, 663 and 666: `--where` misses further notations, and refuses some labels

Found by a model tester, who reviewed the fix of bug 507.

## Symptom

Dates that start with a weekday, a month or a bracket, quarters, `PT5S`, times with different offsets, `1,200` against `1200` and `on` against `true` still selected wrong rows.
`link = 10Gbps` was refused for the value `10Mbps`, and `loss != 0` for `5%`. `--null-markers text` did not apply to the dash of a W3C log.

## Cause

A literal that started with a letter counted as a word. Different units were refused if their numbers were equal, which is exactly when they cannot be one value.

## Fix

An order is refused if the literal has digits beside a month or a quarter, if the offsets differ, or if the first differing numbers have lengths that reverse the order. Units are refused for equality only if they may be one value.
The tester's simpler rule, to refuse every order between texts with digits and different shapes, was rejected because it refuses `host >= edge-10` for `core-7`.

## Tests

Eighteen more pairs in `RowConditionTest`, and an assertion in `LogFormatTest`.

## Cost

An order against an unquoted word with digits no longer skips Parquet row groups.
