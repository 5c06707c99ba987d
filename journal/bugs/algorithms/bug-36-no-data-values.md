# Bug 36: one extreme value collapses k-means

**Found by** the model tester of the answers area.

**Symptom.** With one coordinate of -1.8e308, the job succeeded with cost 0 and wrong counts, and `verify` accepted it. With one weight of 1.8e308, the other centers had a `total_weight` of 0.

**Cause.** `PointSpace` scales by the largest magnitude, so the other rows' squared distances and weights underflowed. `ClusteringChecker` scaled in the same way and saw only ties.

**Fix.** `UnderflowCheck` ends the job and names the extreme value. `PointSpace` refuses at acceptance what the statistics already show. Otherwise the final assignment notices a row that differs from its center by a distance whose square underflows, or a positive sum near the underflow threshold; sums of positive terms now stay positive for that purpose. Tiny values that do not affect the result are accepted. `verify` scales down only as far as needed, and rejects a result with such a distance.

**Tests.** `UnderflowTest` and `ClusteringCheckerTest.rejectsWrongCountsBesideANoDataValue` failed before the fix. Both scripts exit with 0.

**Cost.** Such inputs are refused instead of clustered. The final assignment makes one more comparison per row, which was not timed.
