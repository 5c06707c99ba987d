# Bug 1242: Combined pairs stay stored while the names are resolved

**Found by** a model tester.

**Symptom.** A forest of a path of 9,784 edges with names and `--pair-weight mean` was accepted at input fraction 0.854 on 10 healthy machines. It stalled in `resolve names`, and failed with `INSUFFICIENT_WORKERS`. `--list-components` is not needed to exceed the plan.

**Cause.** Each round of the wrapped algorithm retains the combined pairs, because a later round may read them. They were thus retired only at the commit of `resolve names`, which does not read them.
For m edges, that round stored two replicas each of the input, the pairs, the forest with ids and the forest with names: 8m records. The plan's bound for the round omits the pairs, and the plan had 7m.

**Fix.** The next step is known before a round commits. `resolve names` sets `Step.Round.releasesUnreadRuns`, so the preceding commit retires the retained runs that it does not read. The round stores 6m, and plans and admission are unchanged.

Adding the pairs to the bound was rejected. Admission knows only that there are at most m pairs, so it would refuse jobs with fewer pairs that fit.

**Cost.** If every replica of a block of the forest is lost during `resolve names`, its recomputation may have to combine the pairs again.

**Tests.** Without the fix, `NamedVertexAlgorithmTest.lastRoundAfterCombinedPairsStaysWithinThePlan` measures 58,704 records beside the input, against a bound of 48,920. The tester's script succeeds on real processes.
`CapSimulationTest.namedForestOfCombinedPairsStaysWithinTheCapUnderFaults` runs the job on the real driver, with and without faults. Without the fix, it had not finished after a timeout of 130 s for the build and the test; with it, it takes 16 s.
