# Bug 1026: JSON Lines candidates lose their partition columns

Found by a model tester.

## Symptom

With `--candidates` in the directories `fixed=true` and `fixed=false`, the fixed site was not in the result.

## Cause

`JsonLines.readTable` added each optional column that the sample lacked as a stored field, which hid the directory of that name.

## Fix

It adds no field for a partition key.

## Tests

`SideTableTest.readsTheOptionalColumnsOfJsonLinesFromDirectories`.
