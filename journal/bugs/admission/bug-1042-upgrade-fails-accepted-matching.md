# Bug 1042: The upgrade from 4.0.0 fails an accepted job with `--maximize-pairs`

**Found by** a model tester.

**Symptom.** A matching that 4.0.0 had accepted with `--task-memory 79m` failed after the upgrade with `MEMORY_LIMIT_EXCEEDED`, because its state had grown by 0.4%.

**Cause.** The search now numbers the endpoints of its sample instead of the whole graph. If those are numbered by offset and the graph by cell, its bitmap of visited vertices can be half as large again. Every plan reserved that.

**Fix.** The bound is that of 4.0.0 again. The larger bitmap exceeds it only if both the endpoints' count and their id range are within about 0.3% of a threshold.
The search then keeps the visited vertices of one forest, about 9,000 at most, in a hash set, with the same result.

**Tests.** `MatchingPlanTest.augmentingStateIsThatOfRelease4` has the bound for dense and sparse ids, and `MaximizePairsTest.searchWithoutABitmapGivesTheSameResult` the hash set.

**Cost.** One predictable branch per visit, and a slower search in that rare case. Neither was timed.
