# Bug 241: `verify` accepts the heaviest pair of a hub with string ids

**Found by** a model tester of the answers and input connectors.

**Symptom.** A pair of weight 1,000 passed, although its hub has 70,000 edges of weight 1.

**Cause.** All names outside the result had one id, so those edges counted as duplicates of one edge.

**Fix.** Such a name gets a negative hash, and the bound on duplicates uses both ids.

**Tests.** `GraphCheckerTest.distinguishesTheUnmatchedNeighborsOfAHubWithStringIds` failed first. The tester's script exits with 0.

**Cost.** 2 MiB in the rare second pass.
