# Bug 203: k-means fails on saturated probabilities with exact zeros

**Found by** a model tester, in the check of the fix of bug 180.

**Symptom.** With more centers than classes, an accepted job fails with `INPUT_LIMIT_EXCEEDED` if every column has an exact 0. The message names the remedy, which is to round tiny values.

**Cause.** The scale follows from the columns' bounds, and a minimum of 0 hides the tiny values.

**Failed attempt.** Scaling up every input with a bound of 0 made the test pass. But it changed the result files of 2 of 5 ordinary inputs, at equal cost, so it was undone.

**Fix.** `InputStatistics` has the smallest magnitude of a nonzero coordinate, which decides whether to scale up. An input whose nonzero magnitudes span less than 2^425 keeps its scale.
The component is appended, and older manifests fall back to the bounds. The collector's state for edges is unchanged.

**Tests.** `UnderflowTest.separatesSaturatedProbabilitiesIfEveryColumnHasAZero` failed before. `InputStatisticsCollectorTest` covers the merge of splits. The tester's script exits with 0.
The case `9999, 1e-200` of `failsIfTheColumnRangesHideTheUnderflow` is now within the scaled range, so it uses 1e-300.

**Cost.** One more pass over each batch of coordinates during a load, which was not measured.

**Still open.** A job fails if two centers are less than about 1e-240 times the largest coordinate apart. No single scale keeps the squares of both 1 and the smallest double in range.
`UnderflowTest.separatesSaturatedProbabilitiesNearTheSmallestDouble` is expected to fail.
