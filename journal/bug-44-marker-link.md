# Bug 44: A marker link shows whether a path outside the roots exists

Found by the model testers of the security area.

## Symptom

Beside `_temporary`, a `_SUCCESS` link gave `SUCCEEDED` if its target existed, and `INPUT_INCOMPLETE` if not.

## Cause

That lookup skipped the check of the input roots.

## Fix

It is checked like any other path, and `_temporary` and table logs are looked up without following links.

## Tests

`LocalInputTest.refusesAMarkerLinkThatLeavesTheRoots`. It was written with the fix; no run of it without the fix is recorded. The script exits with 0: both targets give `INPUT_NOT_ALLOWED`.
