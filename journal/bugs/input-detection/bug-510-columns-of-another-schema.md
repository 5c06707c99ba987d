# Bug 510: A table's columns are resolved by the wrong schema

Found by model testers. It includes the widened column of bug 507.

## Symptom

One Iceberg snapshot gave other weights after two columns swapped names, also when only a successor driver listed it. `--columns 1,2,3` selected a dropped column. Renamed struct fields of imported files, and Delta files in mode `id`, lost their rows.
A column that was widened to `DOUBLE` was compared in 32 bits in old files.

## Cause

The snapshot had only names. Its id did not fix the schema, the name mapping skipped nested fields, and the order and the types came from each file.

## Fix

`TableSnapshot` has the order and the `DOUBLE` columns, and Delta's field ids. A named Iceberg snapshot has its own schema, as in Spark's time travel. If the current schema is later, the logged and reported id is `SNAPSHOT:SCHEMA`,
which `--snapshot` accepts. A separate logged schema id was rejected, because `verify` could not have been given it without a new option.

## Tests

Three tests of `TableMetadataTest`. All six scripts pass.

## Cost

`--snapshot` with the current Iceberg snapshot no longer sees later renames, and a reported id need not be an integer. The changelog has both.
