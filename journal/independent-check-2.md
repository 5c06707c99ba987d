# The second independent check

Since 8a89c63, quotas, replication, the scheduler, the task runtime, health decisions, result repair, Raft recovery, downloads
and the listing of worker parts have been rewritten. A model that wrote none of that checked the promises under faults, and
checked that the tests can fail. All runs shared one machine of 32 cores, at a load average of 50 to 170.

The runs found no wrong answer, no lost job, and no excess over a memory budget or the cap. They found one hang, one durability
gap and one waste of work, which are fixed.

## The promises

| | Promise | Check on real processes |
|---|---|---|
| P1 | The input is on 2 machines at acceptance; an accepted job ends | Clients delete the source at acceptance, and every job must succeed. The block files are counted at acceptance (new) |
| P2 | Identical output under faults | Every digest equals the fault-free one |
| P3 | Valid output | The reference solvers check the fault-free results |
| P4 | Memory budget, input-fraction cap and round limit | `VmHWM`, samples of the disks, and every status |
| P5 | Atomic publication | Readers without retries get no result or the published digest |
| S1, S3 | Task memory and candidates stay within the plan | Every status, also on skewed inputs |
| S2 | No committed round is repeated; stale epochs change nothing | Round reports and the drivers' logs |
| API | One job per request id; linearizable states | The order of all recorded operations |
| Storage | Results return to 3 replicas, damaged blocks are never used, and garbage is collected | The disks after each schedule |
| Health | A degraded worker or a broken path delays no job or download indefinitely | Faults that last until every client has finished |

Only the simulation and unit tests check fsync before acceptance, power loss, reruns of lost work only, the deletion of surplus
replicas and the uniqueness of ids. This check did not examine the load limit, the size of the Raft log, backups, upgrades or S3.

## What the harness lacked

- Its workers had one core, so no campaign ran a multithreaded task. It now has `--cores` and `--memory`.
- No campaign read `worker://` parts. With `--worker-parts`, every worker sees one copy of a single part.
- Only later faults could reveal an early acceptance. The fault-free night now counts the replicas when `submit` returns.
- After `UNREADABLE_DISK` it accepted 1 replica of a result, although that fault damages no file. It now requires 3.

Its other checks are unchanged since 8a89c63. Two mutants show that the disk checks can fail. One that multiplies the fraction by 1.9
gave 1.13 times the cap on a disk. One that counts a deferred copy as stored gave `accepted with 0 of 2400000 records on 2 machines`,
and failed `LargeLoadTest` too. A first version of that mutant passed, which looked like a vacuous check. In fact it still required one
confirmed replica, and the writer confirms its own fsync only together with the copy.

## Runs

264 schedules ran 3,392 jobs and recorded 220,785 operations. The default is 3 coordinators and 6 workers. "Deferred" marks a scratch build with
`MIN_DEFERRED_BYTES_PER_SLOT = 0`, in which every load that is not uploaded may defer its copies.

| Commit | Configuration | First seed | Schedules | Violations |
|---|---|---|---|---|
| c1aac47 | 5 coordinators, TLS | 810000 | 25 | 0 |
| c1aac47 | 15 workers, fraction 0.5 | 820000 | 20 | 0 |
| c1aac47 | Scale 0.03, 40 jobs | 830000 | 8 | 0 |
| c1aac47 | 3 cores, worker parts, scale 0.03, deferred | 840000 | 20 | 0 |
| fbbf8db | Skewed inputs, 2 cores, TLS; degradations, kills and empty disks | 850000 | 30 | 0 |
| fbbf8db | 15 workers, fraction 0.5, 2 cores, scale 0.01, input seed 7, deferred | 860000 | 5 | **1**, finding 1 |
| b123524 | The same, after the fix | 860004 | 26 | 0 |
| 51d35bd | 150M edges on 3 workers of 2 cores, just below the size that defers copies | 870000 | 8 | 0 |
| 51d35bd | 156M edges, above that size | 871000 | 14 | 0 |
| 5abf769 | 15 workers, fraction 0.5; lasting rack partitions, kills and empty disks | 890000 | 8 | 0 |
| 5abf769 | 15 workers, fraction 0.5; lasting degradations | 891000 | 10 | 0 |
| 5abf769 | 2 cores, worker parts, deferred; lasting faults | 892000 | 12 | 0 |
| b53d8c9 | 5 coordinators, TLS | 910000 | 20 | 0 |
| b53d8c9 | 15 workers, fraction 0.5 | 920000 | 12 | 0 |
| b53d8c9 | Scale 0.03, 40 jobs | 930000 | 6 | 0 |
| b53d8c9 | 3 cores, worker parts, scale 0.03, deferred | 940000 | 12 | 0 |
| b53d8c9 | 156M edges on 3 workers of 2 cores | 950000 | 6 | 0 |
| b53d8c9 | The schedule of finding 1 | 860004 | 1 | 0 |
| 5adbf95 | 5 coordinators, TLS | 960000 | 8 | 0 |
| 5adbf95 | 15 workers, fraction 0.5, 2 cores, scale 0.01, deferred | 970000 | 8 | 0 |
| 5adbf95 | Scale 0.03, 40 jobs | 980000 | 5 | 0 |

The fault-free night on 64 workers at fraction 0.1 passed at fbbf8db, 5abf769 and b53d8c9, with the disks at 0.88 of the cap.

| Commit | First simulation seed | Mixed | Degraded | Full disks | Wide | Failures |
|---|---|---|---|---|---|---|
| c1aac47 | 9100000 | 3,000 | 1,000 | 1,500 | 200 | 0 |
| ee2026d with the fix of finding 2 | 9200000 | 2,000 | 500 | 300 | | **1**, see finding 2 |
| b53d8c9 | 9300000 | 3,000 | 1,000 | 700 | 100 | 0 |
| 5adbf95 | 9400000 | 1,500 | 700 | | | 0 |

## Findings

**1. Downloads hung while two of three racks could not reach each other.** In seed 860004, two clients had no byte after more than 2.5 minutes.
The leader gave each part the holders of its middle block. Those were all in one cut rack, and another block of the part was only in
the other. `listDownloadWorkers` avoided degraded workers but not broken paths. It now avoids both, and the schedule takes 15 to 22 s
(b123524, `DownloadRoutingTest`). The simulation could not find this, because it runs no downloads.

**2. A result could keep all three replicas in one rack for ever.** The disks of that seed had such blocks in each of the three racks.
Drivers only prefer a second rack, and repair counted machines, so a later loss of that rack would have lost a published result.
A repair now reserves the last replica for another rack, and keeps the existing one if no other rack can take it (`RackSpreadTest`).
It does not start while a path is broken, because copies to unreachable targets would occupy the repair slots. Heartbeats trigger
it, because the periodic scan would make a new leader decode every manifest at once.

Simulation seed 9200761 then failed: without a fault, at fraction 0.58 in two racks, the driver published a block in one rack, and
the check for wasted work counted the repair's epoch as a second driver. That check still requires epoch 1, unless the driver has published
a block in one rack; then it requires one `DRIVER_ASSIGNED` event (51d35bd). The same model wrote this change and both fixes, so this check
is not independent of them.

**3. Map tasks were rerun up to 24 times.** In the same schedule, the cap put each rerun's output on an avoided worker again, and the driver
repeated the task every 50 ms until its deadline. The driver now reruns it once (b3b2066). The schedule had 140 and 102 reruns before, and 33 after.

## Mutations

Each fix was removed in a scratch copy. Every test in the table asserts or waits for its situation, and passes with the fix.

| Test | Removed | Fails |
|---|---|---|
| `extendsNoPrefetchOnASmallCluster` | The `MIN_FIRST_FIT_MACHINES` condition | Yes |
| `movesReplicasToAReturnedWorkerThatHasAllFreeSpace` | `startMoves` | Yes |
| `deletesThirdInputReplicasWhenOtherJobsFillTheDisks` | `checkFreeDiskSpace` | Yes |
| `deletesThirdManifestReplicasWhenOtherJobsFillTheDisks` | Raw blocks in `reduceReplication` | Yes |
| `commitCancelsTheRerunsOfItsRound` | The withdrawal in `retireOutputs` | Yes |
| `recomputedResultGetsThirdReplicasOnlyOnceItIsComplete` | `ensureAvailable` before full replication | Yes |
| `recoveringDriverDeletesNoReplicaAsSurplus` | `hasReplicaTargets` | Yes |
| `keepsACopyWhoseReplyWasLost` | `replyMissed` | Yes |
| `attemptsOfADestroyedWorkerDoNotBlockItsMachine` | `expireAttempts` | Yes |
| `keepsASurplusReplicaIfTheOthersAreCorrupt` | The verification in `SurplusDeleter` | Yes |
| `deletesTheUnreportedBlocksOfAnAttemptWhoseWorkerRestarts` | The driver's incarnation check | Yes |
| The same | The worker's incarnation check | **No** |
| `loadsWithoutAMessageToTheDriverPerBlock` | The initial quota | Yes |
| `replacesEveryCopyAndFsyncThatOneWorkerNeverConfirms` | The writer's hedged requests | Yes |
| The same | The driver's hedged requests | **No** |
| `rerunsASmallTaskWhoseOutputIsOnADegradedWorker` | `awaitsRerun` | Yes |
| `duplicatesARunningTaskWhoseInputIsOnADegradedWorker` | `checkInputs` | Yes |
| `duplicatesTheLongestTaskOfANarrowStageFromItsStart` | Duplicates of critical tasks | Yes |
| `reportsAJobThatWaitsForTheCoresOfAnother` | `isWaitingForCore` | Yes |

Two new tests fail for the surviving mutants: `rejectsAttemptsAndCopiesThatWereMeantForAnotherProcess` and
`replacesRepairCopiesThatTheirTargetsNeverConfirm`. The first version of the latter passed without the fix, because it delayed one
copy, and the driver orders two at once.

## Changed fault tests

| Test | Verdict |
|---|---|
| `jobWithoutAnyReplicaFailsWithReason` | As strict. It has the same fault and assertions, and its old workload is a new test that requires the correct digest |
| `LocalInputTest.detectsChangedFiles` | As strict. It fails without the size check, and without the modification-time check |
| `ListingFailoverTest` | As strict. It fails without the check for unproven workers, and without the digest check |
| `DriverScenarioTest`, reloads | Stricter. It adds the loss of the driver, and fails without the digest check |
| `FaultCampaignIT` | Unchanged. It names the 13 earlier fault kinds, so its seeds draw the same schedules, and CI injects none of the 5 new kinds on real processes |
| Repairs in `JobLifeCycleTest` | Moved to `ResultRepairTest`, except two races of a restart with a commit, which are now restored |
| `GatedRpcTest.tellsOnlyOneAppenderOfEachTermToStepDown` | Removed with its mechanism; `appendersRunWhileTheLeaderHoldsItsMonitor` covers the stall |
| `CoordinatorCluster` | Retries a request after a change of leader, as clients do. The expected statuses are the same |
| `InvariantChecker`, P5 | **Weaker**, like the documented guarantee: a result may be published on 2 machines if the third was degraded, not only if it was down. Repair must still reach 3. Its checks of repairs and surplus replicas are new |
