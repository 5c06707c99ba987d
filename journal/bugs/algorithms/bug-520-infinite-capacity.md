# Bug 520: A capacity of `inf` becomes `--max-load`

Found by a model tester.

## Symptom

An unlimited site got the limit of `--max-load`, so the job had cost 988,805 instead of 890. `verify` agreed, and `-inf` was accepted. Stored as such, as from Parquet, it made the site search loop for the 3 minutes that I let a test run.

## Cause

An optional number in text was missing if it spelled any value that is not finite. Parquet kept infinities, but the table's statistics and the checker ignored them.

## Fix

`ValueParser` stores infinities, and only NaN means missing. The statistics include them, so the existing check refuses `-inf`.

## Tests

`SideTableTest.distinguishesAnInfiniteNumberFromAMissingOne` and `SiteSelectionTest.refusesACapacityOfNegativeInfinity`. The script passes.

## Cost

None.
