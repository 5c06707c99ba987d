# Bug 44: A marker link shows whether a path outside the roots exists

Found by the model testers of the security area.

## Symptom

Beside `_temporary`, a `_SUCCESS` link gave `SUCCEEDED` if its target existed, and `INPUT_INCOMPLETE` if not.

## Cause

That lookup skipped the check of the input roots.

## Fix

It is checked like any other path, and `_temporary` and table logs are looked up without following links.

## Tests

`LocalInputTest.refusesAMarkerLinkThatLeavesTheRoots`. Without the check of the roots both cases fail: one target is accepted, and the other is refused as an unfinished export. The script exits with 0: both targets give `INPUT_NOT_ALLOWED`.
