# Bug 30: A part that one holder has compressed is read twice

Found by the model testers of the inputs area.

## Symptom

One holder had `part-0.csv` and another `part-0.csv.gz`. The job read 3,000 rows instead of 2,000.

## Cause

The name checks ran on each worker's listing, and never on their union. They also missed `p.gz` beside `p.zst`.

## Fix

The driver runs them on the merged listing (`InputPattern.checkMergedFiles`), and names are compared without their compression suffix.

## Tests

`MergedListingTest.refusesACopyUnderAnotherNameOnAnotherWorker` and `InputListingTest.refusesInput`. Without the check of the merged listing, the first publishes a wrong result. With the old comparison of names, one case of the second is not refused. The script exits with 0.
