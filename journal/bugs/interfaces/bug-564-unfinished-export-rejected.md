# Bug 564: Clients of 3.0.0 are rejected when they wait for an export

Found by a model tester.

## Symptom

Status 400 for `upload.unfinished_export.modification_millis`, although the API calls that member ignored.

## Cause

The coordinator's JSON reader rejected unknown members at every depth.

## Fix

It skips the contents of that member.

## Tests

`BoundedJsonReaderTest.ignoresOnlyTheMembersOfAnUnfinishedExport`. The script passes.

## Cost

None.
