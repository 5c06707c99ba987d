# Bug K24: `--different` differs from the matching of the prefiltered input

A known issue of release 4.0.0.

## Symptom

With `--maximize-pairs`, or after a fallback to ranks, the pairs were valid but not those of the input without the excluded edges.

## Cause

Samples and windows were sized by the statistics of all rows.

## Fix

The sampling round counts the remaining rows and vertices again (`EdgeRecount`). [Different attributes](../../different-attributes.md) has the options.
The loader sketches the text of names, and edges have only their hashes. So the first scan marks the slot of each vertex that keeps an edge (`AttributeTable`), and the task then sketches the marked names of the vertex table.
Sketching the hashes in the loader too was rejected: it would change the results of all named matchings that fall back, and make their windows depend on the seed.

A job whose rows fit one window has exact weight order, even if the prefiltered job, with fewer vertices, falls back. Equality would cost it a round and its exact result, so the manual states that exception.

## Tests

`DifferentAttributeAlgorithmTest.fallsBackToRanksAtTheSameEdgeAsThePrefilteredInput`, `fallsBackAtTheSameEdgeIfNamedVerticesLoseAllTheirEdges`, which was expected to fail, and `maximizesThePairsOfThePrefilteredInput`.

## Cost

The sampling round writes a larger sample. With weights and names, a slot has one more byte, and each map task of that round reads the vertex table twice, but sketches no endpoint of an edge.
