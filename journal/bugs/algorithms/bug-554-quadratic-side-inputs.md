# Bug 554: Names in `--previous`, and candidates at one position, take quadratic time

Found by a model tester.

## Symptom

Resolving names was quadratic in the removed links of `--previous`. With 30,000 candidates in 200 cities, k-means takes 52 s instead of 5.

## Cause

Neither `CenterGrid` nor `SubsetTree.Search` pruned sites at an equal distance, so each row and each site visited every candidate of its city.

## Fix

The fix of bug 523 ended the first part, and its script passes. `CenterIndex` now has only the first center of each position (`DistinctPoints`), which wins every tie anyway.
`SubsetTree` needs all of them, because sites close. It knows the lowest index of each subtree whose points coincide, and prunes by that.

Compute seconds of single runs on three cores of a shared machine:

| Candidates | Before | With `DistinctPoints` | With both | Spread candidates |
|---|---|---|---|---|
| 30,000 | 47.6 | 2.6 | | 5.7 to 6.5 |
| 150,000 | | 32.0 | 2.7 | 12.6 to 13.4 |

## Tests

`CenterIndexTest.gridResolvesRowsAmongRepeatedCenters` fails without the first change. `SubsetTreeTest` checks the results of the second, but not its speed, because that search counts no work. Both scripts pass.

## Cost

Each index hashes its centers once and takes one more bit for each. A pool takes up to 2 more bytes per site.
Checking every node for repeats made a job with 30,000 spread candidates 2 to 9% slower in four pairs of runs, so a pool without such a node skips the check.
Six alternating runs then took 3.3 to 3.9 s, against 3.2 to 4.1 s before the fix, with equal digests.
