# Bug 1022: The first Parquet part's float width decides the weight limits of all parts

Found by a model tester.

## Symptom

With `--max-weight 0.1`, an edge of the `FLOAT` weight 0.1 was dropped if a part with `DOUBLE` weights sorted first.

## Cause

A job rounds its limits once, to the precision of the inspected part, and the parts may differ in it.

## Fix

A load task has the unrounded limits. In a part of another precision it refuses a weight that the two roundings treat differently, and names `--where`, which compares per part.
Records do not keep their part, so the algorithms cannot apply two limits. Refusing all mixed widths would also refuse jobs whose result is right.

## Tests

`ParquetPartTypeTest.refusesOnlyAWeightWhoseLimitDependsOnThePrecision`.

## Cost

One more pass over the weights of such a part, if the job has a limit.
