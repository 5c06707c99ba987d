# Bugs 661 and 667: A job of release 4.0.0 with `--where` cannot reload its input

Found by a model tester, who reviewed the fixes of bugs 507 and 510.

## Symptom

After the upgrade, such a job failed with `INPUT_LOST` beside its intact source once it had lost every replica of a block. With `status != failed` the reload threw a `NullPointerException`.

## Cause

The stored layout lacks `nullMarkers`. The new comparison refused values that 4.0.0 had compared, and a bare Iceberg snapshot id now has another schema.

## Fix

An absent `nullMarkers` reads every word as text. A `RowCondition` has a rule version, and one of 4.0.0 compares bytes where that release did, and uses the table's current schema.
It does not repeat the wrong comparisons of booleans and typed partitions. Such a job gets another digest, and fails.

## Tests

`RowConditionTest.selectsTheRowsOfAConditionThatRelease4HasStored`. The Iceberg case has only the tester's script.

## Cost

One component per stored condition.
