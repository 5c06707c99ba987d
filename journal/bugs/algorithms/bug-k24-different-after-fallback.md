# Bug K24: `--different` differs from the matching of the prefiltered input

A known issue of release 4.0.0. It is partly fixed.

## Symptom

With `--maximize-pairs`, or after a fallback to ranks, the pairs were valid but not those of the input without the excluded edges.

## Cause

Samples and windows were sized by the statistics of all rows.

## Fix

The sampling round counts the remaining rows and vertices again (`EdgeRecount`). [Different attributes](../../different-attributes.md) has the options.
The pairs can still differ if a vertex loses all its edges and the prefiltered job would fall back: with names, which tasks cannot count as the loader does, or where this job is exact. The manual states that exception.

## Tests

`DifferentAttributeAlgorithmTest.fallsBackToRanksAtTheSameEdgeAsThePrefilteredInput` and `maximizesThePairsOfThePrefilteredInput`.

## Cost

The sampling round writes a larger sample.
