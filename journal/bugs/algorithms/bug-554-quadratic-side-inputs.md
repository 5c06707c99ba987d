# Bug 554: Names in `--previous`, and candidates at one position, take quadratic time

Found by a model tester. Partly fixed.

## Symptom

Resolving names was quadratic in the removed links of `--previous`. With 30,000 candidates in 200 cities, k-means takes 52 s instead of 5.

## Cause

By reading, neither `CenterGrid` nor `SubsetTree.Search` prunes sites at an equal distance, so each row visits every candidate of its city.

## Fix

The fix of bug 523 ended the first part, and its script passes. The second is open, and no fix was tried. Indexing only the first site of each position should end it.

## Tests

None. The searches count no work, and tests assert no time.
