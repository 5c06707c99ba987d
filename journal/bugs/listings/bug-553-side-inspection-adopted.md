# Bug 553: A successor adopts one side input's inspection for another

Found by a model tester.

## Symptom

With one file as `--candidates` and `--previous`, an accepted job failed after 7 of 12 failovers during its load.

## Cause

The key of an inspection had the listing and the main input's key, but not the declared columns.

## Fix

The key includes the `SideDeclaration`.

## Tests

`SideInputScenarioTest.inspectsOneFileUnderAKeyForEachSideInput`. The script passes.

## Cost

None.
