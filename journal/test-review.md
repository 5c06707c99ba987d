# Review of changed tests

A model that wrote none of these changes reviewed the tests that were weakened before 2.0.0, and every removed or changed line of a test or
harness from 2.0.0 (42de81d4) to d278e1b4. Added tests were not reviewed. The last column says what a verdict rests on:
a **run** of the test, a **mutation** of the product, or only **reading**. Nothing was run on real processes.

| Test | Verdict | Basis |
|---|---|---|
| `InvariantChecker`: 2 replicas of a result beside a degraded machine (93069bb1) | **Weaker, and not restored**, because the product breaks the old promise; see below. The old check fails 1 of 50 degraded seeds (48) and none of the other 720. The present one catches a driver that always publishes 2 replicas in 10 of 10 seeds | Run, mutation |
| `Simulation`: a second epoch after a publication in one rack (51d35bdc) | **Was weaker; mostly restored.** A driver that ignores racks passed 150 seeds and `RackSpreadTest`; the old check failed 3 of them. The old check also fails 1 of 1,000 fault-free seeds (1167, fraction 0.55), so the exception remains, but only for a job with a cap. `RackSpreadTest.healthyClusterPublishesEachBlockInSeveralRacks` is new and catches the mutation | Run, mutation |
| `InputMonitorTest.refusesTheJobAtItsDeadline` (afec9d35) | **Was weaker; tightened.** The old bound of 60.2 s fails, because three workers are now probed in turn. The bound is now 60.3 s, the least that passes, instead of 60.7 s, and the job must still wait at 59.95 s instead of 59.2 s | Run |
| `LargeLoadTest` (0b4aa114) | **Weaker, and not restored.** 26 of 32 writers have the old balance, and 24 are required; a writer spares a successor that is behind. It catches both mutations: further successors that need two thirds of their capacity free, and at most two successors. It concerns speed only | Run, mutation |
| `MsfPlannerTest` (e1e8cdb0) | **Was weaker; restored for 3 of 4 cases.** Any plan could double its own bound. Only the case of 250 workers, which shuffles 12 records per vertex, still may | Run |
| `CoordinatorCluster.callApi` (4c96fb2a) | **Was weaker; restored until a coordinator restarts.** It had retried every `CLUSTER_UNAVAILABLE`. After a restart it still does, because the leader may then abandon its term | Run |
| Seeds 3024766, 3026094, 3072910 (266253c1) | The scripted scenarios are the better tests. The seeds keep all invariants, but 3026094 no longer has its recorded outcome. The mutations of that commit were not repeated | Run of the seeds |
| `TextFuzzTest` | **Was weaker; restored.** `format=text` had replaced format detection. Each seed now also runs with detection, and with comments that are not valid records | Run |
| `HeapLimitsIT.queuesConcurrentWideJobs` | **Was weaker in one limit; restored.** Its replacement adds downloads, but has no `--retry-timeout 10s`. Both now run | Run |
| `DispatchServiceTest.rejectsACallThatAPausedDispatcherHasDelayed` | Removed with the expiry of calls. `TaskServiceTest.rejectsALateStartOfAForgottenAttempt` is as strict for its purpose, and fails without the guard. Other late calls are no longer rejected by age | Mutation |
| `InputListerTest` | As strict. Two cases fail with one more permit | Mutation |
| `JobLifeCycleTest.limitsTheTotalSizeOfLargeOptions` | Moved to `CatalogBudgetTest`. The limit is now in bytes, so a range of bytes replaces the exact job count; the error code and the acceptance of a small job remain | Reading |
| `DiskProberTest` | As strict. The file scan moved to `HealthAgentTest` with its mechanism | Reading |
| `S3FaultTest` | As strict. The count is exact, and the third request is the check of `_temporary`. Paging through the siblings would exceed it | Reading |
| `InvalidRowTest`, `PointTextTest` | The old expectations were wrong: they ignored a row of nulls. The new ones are exact, and `EmptyRowTest`, which is new, has the removed input's case | Reading |
| `MainTest` | As strict. One message is more specific. An edge that resembles a header needs `--format rfc4180`; the result row still equals its header | Reading |
| `NamedVertexAlgorithmTest.runLoaded` | As strict. It still allows exactly one discarded round, now after `count vertices` | Reading |
| `SimulatedStorage` | As strict. It keeps irreplaceable blocks as `BlockStore` does, and every deletion still passes the checker | Reading |
| `WorkEvaluator` | A stub of S3 writes replaces an exception that no job reached. No assertion is lost | Reading |
| `InvariantChecker` since 2.0.0, `ClusterCommandsIT`, `UpgradeIT`, `DataDirectoryTest`, `GraphCheckerTest`, `GeneratedNightVerifier` | Stricter | Reading |
| `InvariantChecker` for `ChangeLimits` | No check is lost: the record discards rounds as `ReplanJob` does. Its new manifest was not checked; it is now | Reading |
| `WebPageIT`, `JobRemovalTest`, `MockCluster`, `LeaderHarness`, `CoordinatorNodeTest` | As strict or stricter. The set-up of `WebPageIT` waits for the table's header instead of one job's name | Reading |
| `MockS3Server` | As strict. It also enforces preconditions of `PUT` and `DELETE` | Reading |
| `RaftCluster` | As strict. A starting member may send, as a real one can; isolation still applies to it | Reading |
| `CatalogRecoveryTest`, `CoordinatorCluster.sendAcknowledged`, `ClusterSettingsTest` | As strict. They follow the registration's new step and skip a new file; their assertions are unchanged | Reading |
| `BlockTableTest`, `WinnowClientTest`, `InputListingTest` | Their fixtures changed, and the expected outcomes did not. The stub of `BlockTableTest` permits three more methods | Reading |
| `Fault`, `FaultSchedule`, `FaultInjector` | As strict. The seeded campaigns of `FaultCampaignIT` name their kinds, so the new kinds change none of their schedules | Reading |
| `S3OutputTest`, `S3InputTest`, `LocalInputTest`, `RemotePartSourceTest`, `test_listing.py`, `test_client.py`, `alerts-test.yml` and all others | Only signatures, constructors, fixtures and added cases | Reading |

## From d278e1b4 to 81cb95a9

Another model that wrote none of the changes reviewed every removed or changed line of a test or harness in this range. The last commit reviewed is 81cb95a9.

| Test | Verdict | Basis |
|---|---|---|
| `UnequalCoresTest` (38de40e6) | **Was weaker; restored.** The test of bug 147 had overwritten that of bug 51. Both now run | Run |
| `LocalInputTest.detectsAChangeThatKeepsTheSizeAndModificationTime` | **Was narrower; tightened.** Formerly expected to fail, it now adds the change time itself. `InputListerTest` now requires that a worker's listing has it | Mutation |
| `ContinuityGuardTest` (eb689e7f) | **Was narrower; restored.** The expected failure after a recovery had replaced that at the first upgraded start, which is still a known issue. Both now run | Run |
| `ClusteringChecker` (2d5303ca) | **Accepts more, and not restored.** It rejects an underflowing distance only if the input was scaled down. The old rule rejected the correct results of bug 144 | Reading |
| `ClusterCommandsIT.waitingJobWithoutAClientReadsCentersThatWereRewritten` | New in this range, but narrower than its form as an expected failure: the client now ends after `SIDE_INPUT_SHARED`. The manual states that condition. No test covers a client that ends earlier | Reading |
| `HistoryChecker` | Unchanged for a job without an output, and so for every earlier campaign. With one, it allows a result during `EXPORTING`, and rejects a return to `RUNNING`. `HistoryCheckerTest` now has these cases | Run |
| `S3OutputIT` | As strict. The count is exact; the fourth upload checks the access to the second table | Reading |
| `DegradedPublicationTest`, `DegradedRepairTest` | Stricter. Each former expected failure now passes with its old fault, times and workload. The late third replica of a publication is now tested with the faults that still cause one | Reading |
| `InvariantChecker`, `SimulatedWorker` | Stricter. A degraded machine excuses a third replica only if its modelled fault prevents copies, or if it is on a partition | Reading |
| `PythonListingTest` | Stricter. Python must agree with the workers' check of the marker, not only with its existence | Reading |
| `UnderflowTest` | Only added cases | Reading |
| `OfferListerTest`, `test_client.py` | As strict. An offer without files replaces the absent offer | Reading |
| `Fault`, `FaultSchedule`, `CampaignCommand` | As strict. The new kinds and phase are appended, the phase is excluded from the draw, and CI's campaigns name their kinds, so their seeds give the same schedules | Reading |
| `SimulatedHealth`, `SimulatedInput`, `SyntheticAlgorithm`, `FakeBlockStore`, `MockS3Server` | As strict. Their new faults are off by default, and the mock also enforces `If-Match` on `PUT` | Reading |
| `S3ReplacementIT`, `LocalOutputTest`, `RepairCapTest`, `CutRackTest`, `MissedPromotionTest` | Steps moved into shared helpers | Reading |
| `FileErrorTest`, `MarkerCheckerTest`, `InputMonitorTest`, `test_tables.py`, `test_upload.py` and all others | Only signatures, fixtures and added cases | Reading |

**Tests of bugs 1 to 85.** For 7, 8, 9, 15, 20, 21, 23, 24, 27, 28, 30, 37, 44, 46, 48, 63, 69, 70, 75, 76 and 81, and for 118, some test had no recorded failure.
Each fix was disabled, and each bug's file has the outcome. Only the Java test of bug 20 still passed, and it was tightened. The recorded failures of the other bugs were not repeated.

**Guarantees since 2.0.0.** Commit ffa6dcd0 added an exception to the cap, which 572d5eb4 turned into a known issue. The lines on degraded machines and on `INSUFFICIENT_DISK` are stronger.
One clause is weaker: a result is published with 2 replicas if "no third has room for half of `--wait-timeout`". Release 2.0.0 failed that accepted job instead, which was
[bug 62](bugs/admission/bug-62-needless-room.md). With a full third disk the job cannot both succeed and have three replicas, so the clause remains.

**Known issues.** At this review, each of the README's nine items had a test that was expected to fail. In the README's order, they were in `DiskLossTest`, `ContinuityGuardTest`, `StaleExportTest`, `S3OutputIT`,
`S3ReplacementIT`, `OfferListerTest`, `UndetectableInputTest`, `UnderflowTest` and `PlannedDriverCapTest`. Those of `DiskLossTest` and of the two ITs were not run in this review.

## From 81cb95a9 to 8c3789cb

A third model that wrote none of the changes reviewed every removed or changed line of a test, mock or checker in this range, and every line added to an existing test.
The last commit reviewed is 8c3789cb. The next section covers the changes that this review made.

| Test | Verdict | Basis |
|---|---|---|
| `ExportReplicaTest.usesTheMachineOfAStoppedWorkerOnlyForASecondReplica` (a80de233) | **Had an easier workload; restored, with a weaker outcome.** It stopped an empty worker instead of one with input. Both now run. With input, the block keeps a single live replica until the worker returns, because that worker's 259,872 records are charged against a cap of 297,000 | Run |
| `StorageShortageTest.publishesThreeReplicasAfterTheThirdDiskWasFullForHalfAMinute` (49c5d4cf) | **Had another fault time; restored.** Admission now waits for the disk, so the fault had moved after the acceptance. That form catches a publication on two machines. The old time is in `publishesThreeReplicasIfTheThirdDiskWasFullAtTheSubmission` | Run, mutation |
| `StorageShortageTest.publishesTwoReplicasWhileTheThirdDiskIsFull` | Replaced. Stricter for durability: the full worker is no longer exempt from the check. It no longer requires a success while the disk stays full | Mutation |
| `UnderflowTest` (d73ba0fc) | **Had lost a case; restored.** The input `9999, 1e-200` is now valid, and a new test requires its success. Its replacement, 1e-300, fails without the check of distances | Run, mutation |
| `CatalogHistoryTest` (253c5f0a) | **Was weaker; tightened.** It excluded one exception type instead of requiring one, and another `WinnowException` could also give exit status 2 | Reading |
| `CatalogHistoryTest.aCoordinatorStopsIfItsDirectoryIsReplaced` (9171c4f2) | As strict. The replacement is now atomic, like a mount. It fails without `DirectoryGuard` | Mutation |
| `DiskLossTest.reportsTheLostCommitsOfTheFifthMemberUntilItsArchiveIsDeleted` (dfcfac81) | **Narrower in timing, and not restored.** The fifth starts only once all four have recorded its omission, because the proof now needs all four. Without that wait, both cases passed in one run, but would race | Run |
| `S3ReplacementIT.batchDeletesAResultInAnotherFormatThatAFailedBatchLeft` (ba58c30b) | Now expected to fail, because its fix was undone. Its body is unchanged, and the README has the issue | Run |
| `LocalOutputTest.stopsListingInputsAfterOneDidNotRespond` (ba58c30b) | **Weaker, and not restored.** It went with its mechanism. `InputMatcherTest` requires only a shorter timeout after a stall, so the delay again grows with the number of hung inputs | Reading |
| `ContinuityGuardTest` (030002c6) | Two expected failures that required the rejection of a foreign worker are gone, and that worker is still accepted. `BlockQuarantineTest` requires that its files survive instead, and `LegacyDirectoryCheckTest` has the remaining known issue | Mutation |
| `ContinuityGuardTest` (d6277b8d) | Stricter. As an expected failure, the deposed leader's test applied a record that changed no version, so no fix could pass it. It now asserts that change | Reading |
| `BlockQuarantineTest` | Stricter. Deletion and eviction now need a proof, and three cases fail if any file counts as one | Mutation |
| `StaleExportTest` | As strict. The old result now has a primary object too. Three cases fail without the check of the open upload | Mutation |
| `OfferListerTest.refusesACompleteExportWithoutParts` (7244b4b3) | One expectation is reversed on purpose: another file beside the marker no longer prevents the refusal. The changelog has it | Reading |
| `MarkerCheckerTest` | Only added cases. One fails if the marker's change time is ignored | Mutation |
| `NodeDisk` | As strict. It omits only a file whose whole name is `disk-probe` | Reading |
| `MatchingChecker`, `GraphResult`, `NameIndex` | Stricter. They count fewer edges as possibly preceding a skipped one | Reading |
| `MetadataPermitTest`, `LocalInputTest`, `InputListerTest`, `ResultRepairTest`, `PlannedDriverCapTest` | Stricter | Reading |
| `MockS3Server`, `WorkEvaluator`, `SyntheticAlgorithm`, `InvariantChecker`, `JobInput`, `LeaderHarness` | As strict. They follow new messages and components | Reading |
| `DiskQueueTest`, `RepairCapTest`, `S3OutputTest`, `LocalOutputTest` and all others | Only signatures, fixtures and added cases | Reading |

**Expected failures.** Each was run, and failed at the assertion or with the error of its known issue. Each item of the README has one, but the fifth coordinator's report of a loss that did not happen has none.
To see whether it can pass, the product was then mutated to remove the symptom, at any cost to other behavior.

| Known issue | Test | Passes if |
|---|---|---|
| Four of five coordinators | `DiskLossTest` | A restart waits for all five. **Rewritten:** it never started the fifth, so it required values that no running member had |
| A submission after a restart on an older copy | `CatalogHistoryTest` | Not mutated. It covers only a loss that the coordinator had seen before its restart, not the first start on the copy |
| Foreign blocks at the first upgraded start | `LegacyDirectoryCheckTest` | Unproven directories are rejected † |
| Past clocks at the upgrade | `LegacyDirectoryCheckTest`, `BlockQuarantineTest` | Not mutated |
| Quarantine and the cap | `BlockQuarantineTest` | The file is deleted. **Tightened:** it looks at the disk instead of a counter that omits some quarantined files |
| Delayed S3 deletion | `StaleExportTest` | The export sends no deletion †. **Rewritten:** it required that a deletion was sent and had no effect, and no later job wrote the table |
| No conditional writes | `S3OutputIT` | Not mutated. The job must succeed, so a refusal of such servers would not pass |
| Ignored `If-Match`; failed or killed batch | `S3ReplacementIT` | Not mutated. The set-up of `repeatedBatchKeepsALaterResultInAnotherFormat` depends on the second issue |
| `--wait-for-input` | `OfferListerTest`, `MarkerCheckerTest` | The marker's change time always counts † |
| Undetectable inputs | `UndetectableInputTest` | Not mutated. Each would pass only if equal valid inputs were refused |
| Long component label | `NamedVertexAlgorithmTest` | Not mutated. Any larger plan passes |
| Underflow | `UnderflowTest` | Not shown. It still fails if the underflow is merely ignored, as it should |
| A job that does not fit beside a stopped worker | `PlannedDriverCapTest` | The logged count is always charged |
| A worker that stops with the driver | `StoppedWorkerCapTest` | Its machine is never used †. **New:** this half of the item had no test |

† Other tests then fail, because they require the opposite in a case that the product cannot tell apart, or that needs the removed behavior.

## From 8c3789cb to a0769536

A fourth model that wrote none of the changes read every change of a test, mock or harness in this range, and the third review's own changes (2cf3b1a7, e92b6c06).
The last commit reviewed is a0769536. This review changed no test and mutated nothing.

| Test | Verdict | Basis |
|---|---|---|
| `ExportOwnershipTest`, case `other, true` of `cleanupBesideAPrimaryObjectOfRelease2DeletesOnlyAChangedTable` (f21fd524) | **Weaker, and not restored.** It is now the expected failure `cleanupDeletesAChangedTableOfRelease2`, with the same objects and assertion, and fails at that assertion. The fix of bug 305 [partly reopened bug 289](bugs/s3-output/bug-289-cleanup-of-release-2-export.md), and the README has the issue. The case `extra, true` no longer tests the comparison of content, because such a table is always kept | Run, reading |
| `ExportOwnershipTest`, other cases | As strict. Uploads now complete through `ObjectExporter`, and the cleanup gets the primary upload | Run |
| `S3OutputTest` (f21fd524) | As strict for the writer. The comparison of entity tags moved to its caller, so the test supplies its own. `ExportOwnershipTest.equalEntityTagOfAnotherResultIsAReplacement` requires a refusal from that caller | Run |
| `StaleExportTest` (f21fd524) | As strict. Only signatures changed; the fixture already replaced any object | Run |
| `DiskLossTest.reportsNoLossForALateMemberWhoseEntriesTheOthersHave` (727a8974) | As strict. One expectation is reversed on purpose: the log is kept, not archived. An acknowledged omission now shows the trigger, and all 22 values are required. The faults are unchanged | Run |
| `StaleOmissionTest` (e77532bd) | As strict. The set-up moved unchanged into a method | Reading |
| `LegacyDirectoryCheckTest` (e9394042) | As strict. A method was extracted | Run |
| `LeaderHarness`, `SimulatedInput`, `SimulatedJob` | As strict. The new fields default to the old behavior, and the empty part is visible only on the workers that list it | Reading |
| `InputMonitorTest`, `MergedListingTest`, `ColumnQueueTest`, `LocalOutputTest`, `PartitionHeaderTest`, `UndetectableInputTest`, `test_client.py` | Only added cases | Reading |

The false report of a possible loss now has an expected failure, in `StaleOmissionTest`.

The third review's changes:

| Test | Verdict | Basis |
|---|---|---|
| `ExportReplicaTest.usesTheMachineOfAStoppedWorkerOnlyForASecondReplica` | Stricter than before that review, but **still weaker than before a80de233**: the case with input restarts the worker before it requires the second replica. The limit is in `docs/guarantees.md`, but not in the README's known issues, and the old assertion is not kept as an expected failure | Reading |
| `DiskLossTest.fourOfFiveMembersKeepACommitThatOnlyTheFifthStillHas` | As strict for the promise. It starts the fifth member, without which it could not pass, and still requires all 26 values | Reading |
| `StaleExportTest.deletionThatArrivesAfterTheUploadHasEndedHasNoEffect` | As strict for the promise. It no longer requires that a deletion is sent, but that a later job's table survives. It still fails | Run |
| `BlockQuarantineTest`, `LegacyDirectoryCheckTest`, `PlannedDriverCapTest` | Stricter. The first inspects the disk, and the others accept only an `AssertionError` | Reading |
| `S3ReplacementIT` | As strict. The manifest is deleted instead of emptied, as the test's name says | Reading |
| `StorageShortageTest`, `StoppedWorkerCapTest`, `UnderflowTest` | Only added cases | Reading |

## From a0769536 to 43b07246

A fifth model that wrote none of the changes read those of this range, and the earlier ones of `DiskFaultLibrary`, `disk_faults.c`, `NodeNetwork` and `NodeProcess`.
It found them as strict, including `DiskLossTest` and `ExportReplicaTest`. It ran nothing.

## From 43b07246 to d67dde8b

A sixth model that wrote none of the changes read every changed or added test, mock and harness in this range. The next section reviews its own changes.

| Test | Verdict | Basis |
|---|---|---|
| `S3ReplacementIT` | **Weaker, and not restored,** because [the deletion of tables in another format was undone](bugs/s3-output/bug-350-format-change-deletes-table.md). `batchDeletesItsEarlierResultInAnotherFormat` is now expected to fail, and replaces the expected failures after a killed and a failed batch. It lost its check of `OUTPUT_CHANGED`, which needs that deletion. `repeatedBatchKeepsALaterResultInAnotherFormat` requires that the Parquet table stays | Run |
| `DiskLossTest.provesALossOnceTheLastPeerAnswers` | It now waits for the proof, which is periodic, instead of requiring it at once. It also asserts its trigger. The faults are unchanged | Reading |
| `UnilateralOmissionTest` | As strict in its outcomes. One assertion of a trigger is gone, because that state was the bug. `restartWithTwoCutLinks` now assumes a probe before the timeout; `acknowledgesAnOmissionWhoseOnlyHolderIsBehindACutLink` has no such probe, but only one cut link | Run |
| `InvariantChecker`, `LeaderHarness`, `LegacyDirectoryCheckTest`, `CatalogPositionFileTest` | Stricter. Kept rounds keep their manifests, a call with a timeout of 0 fails, and more values are asserted | Reading |
| `ExportOwnershipTest`, `InputMonitorTest`, `MergedListingTest` | Stricter. Five former expected failures keep their faults, times and assertions | Reading |
| `FakeBlockStore`, `SimulatedStorage`, `WorkEvaluator`, `SyntheticAlgorithm`, `SyntheticProgram` | As strict. They follow new messages, and their new options are off by default | Reading |
| All other existing tests | Only signatures, fixtures and added cases | Reading |
| `CatalogHistoryTest.aRestartedCoordinatorDelaysASubmissionUntilTheWorkerShowsALoss` (new) | **Skipped its assertion after a slow start; tightened.** Only such an attempt is repeated, and one of five must show the loss. Both cases fail without the leader's wait | Run, mutation |
| `NamedVertexAlgorithmTest.graphProgramsKeepTheirRoundsUnderNewLimits` (new) | **Checked only an interface; replaced** by two expected failures that run a job. They still fail at that interface, but also require an equal result and smaller tasks. They fail if the new limits are ignored, and pass if the job has them from its start | Run, mutation of the test |

**Expected failures.** Each was run, and failed at the assertion or with the error of its known issue. Each has an item in the README, and each item has one. Four cases had none, and now have:

- `UnilateralOmissionTest.supportsACandidateIfTheFormerLeaderReturnsAfterOneMemberOmittedIt`, with a passing control
- `UnilateralOmissionTest.supportsACandidateIfTheFormerLeaderHasOneCutLinkAndADiskIsEmpty`
- `LegacyDirectoryCheckTest.rejectsAForeignConfirmedDirectoryWithoutACatalogId`
- `CatalogHistoryTest.anOlderCopyConfirmsNoSubmissionBeforeItsWorkerRegisters`

Two cases still have none: a result with many small blocks that fails at its end, and an empty upload after a duplicated task or a crash.

**Guarantees.** No promise is weaker than in 2.0.0. Those on third replicas and on the cap are stronger, and the limits that were added since are now known issues.

## From d67dde8b to c12932a1

A seventh model that wrote none of the changes read f88ff5e5 and c12932a1 (5dfdf310 changes no test), and ran the changed tests and one of `DiskLossTest` once. They are as strict or stricter, and their waits are bounded. The delayed submission can fail under load only if five attempts in a row exceed 3 s.
Any transient 503 would have made the expected failure `anOlderCopyConfirmsNoSubmissionBeforeItsWorkerRegisters` pass, so it now also requires the text of the loss. That addition has had no second review.

## From e5b07db2 to release 4.0.0

A model that wrote none of these changes, except those of the last table, read every removed or changed line of a fault test, harness or checker in this range.
[review-5](review-5.md) and [engine-review](engine-review.md) cover the commits before it.

**Reserved nodes in the simulation.** Since b36235e3, `simulation.FaultSchedule` skips a node that another fault or a procedure has reserved. That removed no overlapping fault. The class did not exist in f8e8bc51.
Its three earlier users each run one schedule, which injects one fault at a time, and no operator, so every reservation succeeds and the random draws keep their order.
The scenarios of f8e8bc51 use `server.simulation.FaultInjector`, which has no reservations; it now also gives machines with several workers prolonged faults.
The new `OperationsSimulationTest` overlaps up to two faults and a procedure, but never on one node. Only the older simulation, with its model of a worker, overlaps faults there.

| Test | Verdict | Basis |
|---|---|---|
| `DiskAuditor` | Stricter: it adds up the workers of a machine, and requires two zones. A job with a table of changes may keep twice its result's records on disk; no earlier campaign had one | Reading |
| `ScheduleRun`, `CampaignCommand` | As strict for every earlier campaign, with the same random draws, and stricter for extra tables and the coordinators' memory. A refusal is accepted only for distinct parts after a replaced disk, and only their faults are limited to 12 s | Reading |
| `Fault`, `FaultSchedule`, `FaultInjector` | As strict. The new kind and target are appended, and the seeded campaigns name their kinds | Reading |
| `Workload`, `ExpectedResults`, `ExportTarget`, `disk_faults.c` | Stricter. Side inputs are deleted at acceptance too. Only jobs with input options stay on shared paths, and the earlier workloads have none | Reading |
| `ResultPrefixTest`, `SyntheticProgram`, `MockCluster`, the Python tests | Only fixtures and added cases | Reading |
| `FaultInjector.degradeDisks`, `NodeProcess` (11440271) | **Accepts one more outcome:** a worker that starts during a disk fault and exits before it listens is restarted, as by a service manager. Its exit status is not checked. An exit of a listening worker, or a second failed start, still fails the schedule | Reading |
| `HistoryChecker`'s check of `peak_held_records` (5528f80f) | Unchanged, but **it detects less.** The driver now assumes that a worker which admits a block has stayed within its share, so the reported stored records cannot show a worker's violation. `DiskAuditor`, `CapChecker` and `InvariantChecker` measure the workers themselves | Reading |
| `RequestBudgetTest` (bbeda5dd) | **Looser** for `StageReport`, by 14% on 16 workers and 3% on 200, and tighter in five other figures. It concerns cost only | Reading |
| `SourceScenarioTest` | Only added cases, against e5b07db2. One of them first required a second load after an uncompared copy was lost, and now requires that the load is kept; see below | Reading |
| `ClusteringChecker`, `SiteChecker` | Stricter. Their checks are unchanged, and `ThresholdChecker` is new | Reading |
| `IsolatedSourceTest` | As strict. Opening a file makes no call any more, so the first read must fail, with the same code and limit | Reading |
| `BatchListingTest`, `MergedListingTest`, `MembershipTest`, `TimeoutsTest`, `OverloadTest`, `MassSuspicionTest`, `TemporaryClusterIT` and the simulation's layouts | As strict or stricter. They follow new messages and shorter intervals | Reading |

**Guarantees.** The promises and definitions kept their wording, and the sections on coordinators and S3 repeat what other pages promised. The limit on Iceberg roots is gone.
One limit is new: if one of a part's two holders is skipped, the part may come from either copy. Before, it came from the other one, which had not been compared either.
For three holders, cb8c6015 could prefer the skipped copy to two equal ones; a1f3aea6 undid that. The last commit reviewed is 5e5bd1e5.

The reviewer's own changes have had no second review:

| Test | Change |
|---|---|
| `LoadStagesTest.countsWholeSplitsThatFillMuchOfAShare` | New. With whole splits counted, 600M rows on 200 workers at a fraction of 0.02 made 71 remote writes; with that policy disabled, 603. The test requires fewer than 150. Its control, for splits that fill little of a share, followed the wider count of 60e321ec and now bounds the number of count tasks |
| `MemoryAccountTest`, `TopologyTest`, `SelectorContractTest`, `PreemptionTest` | Their cases of nested accounts, groups of cells, listeners in a selector and a wait for the cap went with that code, which the product never called |

## The promise that did not hold

This section describes d278e1b4. [Bug 172](bugs/replicas/bug-172-degraded-publication.md) has since restored the promise and its check.

Release 1.0.0 promised for a result: "3, fsynced; 2 if only 2 machines are up", and the same for manifests. Since 2.0.0 a degraded machine
does not count, although it is up. With fewer than three healthy machines a result is published on two, and losing both before the repair loses it.
`DegradedPublicationTest.publishesThreeReplicas` shows this and is marked as expected to fail.

Counting degraded machines again is a change of one expression in `WorkerTable`, and does not affect a healthy cluster. It was tried in the simulation, on three
machines with one degraded, and with a job that takes 0.5 s. With a slow disk, a slow link or a lossy link, the job published 3 replicas after 6 to 9 s. With a failing or hung disk
it failed with `INSUFFICIENT_WORKERS`, and with a link of 10 kB/s it had not ended after 900 s. That exchanges a missing replica for a lost job, so it was not kept.
A bounded wait for the third replica would cover the first three faults, but would not restore the promise. It was not tried.

The guarantees of 1.0.0 do not mention racks, so a publication in one rack breaks none of them.

## Seed 1295

Fault-free seed 1295 (`Simulation.runScenario(FAULT_FREE, 1295)` at e658b359) fails the check for wasted work, with one speculative task and one rerun.
It is not among the seeds that CI runs with this scenario, and was the only such failure in 1,000. 
Its trace shows a deliberate duplicate. A map task scans 37 MB on a worker that holds only a part of them. When their writer has finished its own task,
`SpeculationPolicy.duplicateOnWriter` starts the scan there too. The check knows no such duplicate, and was left as strict as it is.

## A race in the test of a new worker on a full disk

`newWorkerOnFullDiskJoinsOnceItCanWrite` failed once in CI: it saw `catalog-id.tmp`, which a worker writes in the background just after it registers. The test now rejects any other temporary file at once, and waits for that one's rename.
A model that wrote neither found the test wrong and the system right, and proposed that form. It also read nine changed unit tests. Two had lost an assertion, which `JobSpecTest` and `LoadStagesTest` now have again.

## The fault tests that changed since release 4.0.0

A model reviewer read every changed line of them, and found five weaker than before.

| Test | Weaker in | Now |
|---|---|---|
| `ClusterCommandsIT` | It cancelled a job that waits for input, not one whose driver is on a paused worker | `cancelsAJobWhoseDriverIsOnAPausedWorker` has the earlier workload |
| `NodeProcess.repeatFailedStart` | Any exit before listening passed during a disk fault | It needs status 1 and a reported disk error |
| `JobClient` | Single copies ran only with `--worker-parts copies` | Every second such job uses `distinct`. The default mode cannot skip a holder any more |
| `WebPageIT` | It saw lost results only after the workers' removal | It checks them before too |
| `RequestBudgetTest` | It allows 1,149 instead of 1,134 stage reports on 16 workers | Unchanged: that is a cost, which the budget records |
