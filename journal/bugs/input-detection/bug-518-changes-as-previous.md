# Bug 518: `--previous` accepts a table of changes

Found by a model tester. It was also the known issue K19.

## Symptom

`--previous NAME.changes.csv` succeeded for all three job types, and removed rows counted as previous ones.

## Cause

A side input ignores further columns, here `change`.

## Fix

`SideInputResolver` refuses every side input that has the leading columns of a table of changes, in any format and letter case. Workers inspect side inputs, so this covers every client.

## Tests

`SideTableTest.refusesATableOfChanges`. Both scripts pass.

## Cost

A side input with the columns `change` and `center`, or `change`, `source` and `target`, needs another name for `change`.
