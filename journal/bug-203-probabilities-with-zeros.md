# Bug 203: k-means fails on saturated probabilities with exact zeros (open)

**Found by** a model tester, in the check of the fix of bug 180.

**Symptom.** With more centers than classes, an accepted job fails with `INPUT_LIMIT_EXCEEDED` if every column has an exact 0. The message names the remedy, which is to round tiny values.

**Cause.** The scale follows from the columns' bounds, and a minimum of 0 hides the tiny values.

**Failed attempt.** Scaling up every input with a bound of 0 made the test pass. But it changed the result files of 2 of 5 ordinary inputs, at equal cost, so it was undone. A fix needs the smallest positive magnitude in the input's statistics.

**Test.** `UnderflowTest.separatesSaturatedProbabilitiesIfEveryColumnHasAZero` is expected to fail.
