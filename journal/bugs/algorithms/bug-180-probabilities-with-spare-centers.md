# Bug 180: k-means fails on saturated probabilities if k exceeds the class count

**Found by** a model tester of the clients, in the check of the fix of bug 144.

**Symptom.** An accepted job with 8 centers on 4 classes failed with `INPUT_LIMIT_EXCEEDED`.

**Cause.** Two centers of one class differ by about 1e-200, whose square underflows. An input whose largest coordinate is 1 was not scaled up.

**Fix.** If a column's minimum or maximum is that tiny beside the largest coordinate, `PointSpace` scales the latter up to 2^376. An ordinary input of 400,000 points gave the same result file with and without that scale.

**Failed attempt.** The test of bug 144 had shown this case, and was first changed to expect the error. Scaling every input up was rejected after reading: it would limit initial centers to 256 times the largest coordinate.

**Tests.** `UnderflowTest.separatesSaturatedProbabilitiesByTheirTinyValues` failed without the fix. The tester's script exits with 0.

**Cost.** None. The documented error remains if centers are under about 1e-240 apart, or if every column's minimum is exactly 0.
