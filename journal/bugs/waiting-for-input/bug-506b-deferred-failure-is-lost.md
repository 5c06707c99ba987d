# Bug 506b: A loading job hangs after a failure that precedes the consumption of its markers

**Found by** an independent reader, who noticed that the fix of bug 506 had removed the marker from most simulated inputs to pass four tests. That fix caused the bug.

**Symptom.** In the simulation, a successor driver that found two different records of its inspection task stayed `LOADING` without a task or a wait, where it must be refused with `INPUT_CHANGED`. It was not reproduced with real processes.

**Cause.** `LoadPhase` dropped a failure while `ConsumeMarkers` or a comparison of copies was pending, and relied on a later pass to throw it again. A failure from the submission of a stage is thrown once, and leaves a stage that never starts.

**Fix.** `LoadPhase` keeps the failure, and handles it once the listing is settled.

**Tests.** `AdoptionScenarioTest.reportsAFailureThatPrecedesTheConsumptionOfItsMarkers` and `failsIfTwoRecordsOfATaskDiffer` time out without the fix. Every simulated input has a marker again. The other three tests that then failed had these causes:

| Test | Cause | Change |
|---|---|---|
| `AdoptionScenarioTest.rerunsATaskWhoseRecordOutlivedItsBlocks` | The first driver duplicated the slow task in time, so the successor inherited two attempts and started no third | The set-up delays that duplicate. The assertions are unchanged |
| `ReplanTest.keepsTheCapWhileAttemptsOfTheEarlierPlanRun` | A random draw now deleted the source, and the test destroys both replicas of some blocks, so `INPUT_LOST` was right | It keeps its source, and has two more cases. With `Placement.recordChangedLimits` disabled, 3 of 4 cases fail; before, 2 of 2 did |
| `RequestBudgetTest` | One `ConsumeMarkers` per job | The budget has that entry, and its other bounds are unchanged |

**Cost.** The entry of bug 506 remains, because no other one can carry it. Between its listing and the end of its load, the driver of a small job sends the leader no other entry for a shared input, and `RecordListing` only after the comparison of copies.
If the markers travelled with a later entry, a job that is cancelled after its driver has died would not consume them, and the next night would read the old export. `MarkerConsumptionTest` shows that case.
A job that does not wait for its input overlaps the entry with its load. The small job of `RequestBudgetTest` has 19 sequential round trips, with a bound of 32.

**Comparison of copies under faults.** The counted jobs of the fault tests need `--worker-parts copies` since bug 505, which compares nothing. `bench/faults run --worker-parts --sealed` and
`OperationsSimulationTest.clientsGetTheirResultsFromSealedCopies` use the default mode with a seal. They passed 8 schedules with 1,253 comparisons and 12 seeds with 343, which a temporary log line counted.
