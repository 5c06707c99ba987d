# Bug 226: `verify` accepts a heavy matching with string ids and tied weights

**Found by** a model tester, in the check of the fix of bug 38.

**Symptom.** 300 pairs of weight 9 passed, although the other 179,101 edges weigh 1.

**Cause.** String ids have no known order, so every edge with the skipped edge's weight counted as preceding it.

**Fix.** Skipped edges no longer count, except for a bound on the duplicates of one of them.

**Tests.** `GraphCheckerTest.checksTheWeightOrderOfTiedEdgesWithStringIds` failed without the fix. The command rejects the tester's files.

**Cost.** None.
