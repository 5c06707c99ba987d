# Bug 1237: With over 256 old files, a column that a table gained later is taken for a DOUBLE

Found by a model tester, who reviewed the fix of bug 1027. **Open for lists.**

## Symptom

A Delta table has 300 old files and a small new one with added columns, and `--where` selects only the new one. A string or list column is refused with `INPUT_MALFORMED`,
and a `FLOAT` weight that equals `--max-weight` with `INPUT_AMBIGUOUS`. With 200 old files, or if the new file is the largest, the job succeeds.

## Cause

`SourceLoader.listInspectedParts` passes the first 256 files and the largest. If all of them lack the column, the placeholder of `NullColumns.addOmittedFields` becomes the layout.

## Fix

The snapshot names the table's string, UUID and `FLOAT` columns in an appended component, and the placeholder has that type. The schema lacks the length of a list, so such a column is still refused.

## Options for lists, none of them tried

- The newest file usually has the column, but the layout would then depend on modification times.
- The complete fix inspects the next 256 files while the outcome is inconclusive. The summary must report that outcome, also for a deferred refusal, and the work key and `LoadComparison` need the offset.
  If no file is conclusive, one task after another reads every footer.

## Tests

`TableMetadataTest.takesTheTypesOfUninspectedColumnsFromTheSchema` and `AddedColumnIT.readsColumnsThatManyOldFilesLack`. Its `readsAListThatManyOldFilesLack` is expected to fail. Its control has 200 old files.
