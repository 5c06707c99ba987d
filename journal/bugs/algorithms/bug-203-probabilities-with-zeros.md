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

**Centers that no scale separates (K48).** A job still failed if two centers were less than about 1e-240 times the largest coordinate apart. No single scale keeps the squares of both 1 and the smallest double in range.
The last round already scanned all centers for each row whose squared distance underflows, to decide whether to fail. That scan now multiplies the differences by 2^600, and gives the row its exact nearest center.
Earlier rounds still take such distances for 0, so the centers within such a group are valid but not optimized. Their effect on the cost is below 1e-480 times the square of the largest coordinate.
Resolving them in the Lloyd passes too would change results that are right today. An input with a coordinate above 2^440, which has to be scaled down, still fails.
`separatesSaturatedProbabilitiesNearTheSmallestDouble` was expected to fail. The case `9999, 1e-300` moved from the test of the failure to `separatesTinyValuesBetweenZeroAndAnOutlier`, which checks the counts down to the smallest double.
