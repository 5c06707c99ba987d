# Bug 566: `plan` prints too few rounds, and a matching ignores `--max-rounds` above 64

**Found by** a model tester.

**Symptom.** `plan` printed 1 round for a matching that took 3, and accepted it with `--max-rounds 2`, which the cluster refused.
With `--max-rounds 1000`, a matching fell back to ranks after 62 rounds.

**Cause.** `plan` assumed the most vertices. That is the worst case for memory, but a matching of over 4 edges per vertex needs more rounds. `MatchingPlan` had an undocumented limit of 64 rounds.

**Fix.** `plan` admits every graph job with both the lowest and the highest bound of the vertex sketch, and prints the worse of each quantity. Without `--vertices` it does so for 2 x M vertices and
each half of that, down to the densest graph. Counts between those are not tried.

The limit is now 1,024 rounds, and documented. It remains because the catalog stores bounds for each planned round, and a job with `--pair-weight` plans all the rounds that it may use.
A higher `--max-rounds` is still accepted, as in release 4.0.0.

**Tests.** `MainTest.planCoversTheFewestVerticesThatLoadingCanFind` and `WeightOrderTest.staysInWeightOrderBeyond64Rounds`. Both scripts pass; the second job is exact after 115 rounds.
