# Operations under seeds

The [real nodes under seeds](node-runtime.md) covered half of the server's lines. The coordinators' API, repairs and exports were missing, and most earlier losses of data had been there.

## Design

`OperationsSimulationTest` runs three real coordinators. Two clients submit, repeat, cancel, download and delete jobs through HTTP, with shared, awaited, uploaded and `worker://` inputs, and with exports to a faulty S3 mock.
An operator destroys as much as the guarantees allow, which is one machine between two passed checks, while random faults overlap. Every job must have the fault-free digest, and its source is deleted at its acceptance.

Ratis and the JDK's HTTP server own their threads, so `SimulatedConsensus` and a simulated HTTP provider replace them. The code around Ratis is therefore mostly uncovered.

## Coverage

JaCoCo counted the 27,375 lines of `server`, with 50 seeds of this test and the default counts of the others.

| Seeded tests | Lines |
|---|---|
| Real nodes, and the model of coordinator restarts | 79.0% |
| Those and the [modelled workers](simulation.md) | 82.7% |

Of the lines that the first row misses, 1,232 are in `coordinator.raft`, 398 in `driver.phase`, 375 in `worker.task` and 260 in `migration`.

## Reverted fixes

The code has changed too much for `git revert`, so each fix was disabled by an edit of one or two lines. A seed counts if it fails with that edit alone, and passes without it.

| Bug | Disabled | The seed showed |
|---|---|---|
| [1](bugs/replicas/bug-1-reinstall-input.md) | The check includes unfinished jobs | `INPUT_LOST` |
| [2](bugs/replicas/bug-2-exporting-result.md) | An export repairs its result | `RESULT_LOST` |
| [3](bugs/replicas/bug-3-address-reuse.md) | A request names its worker's process | A refused job, not the original loss |
| [10](bugs/replicas/bug-10-read-error-deletion.md) | An unreadable file stays | `INPUT_LOST` |
| [20](bugs/listings/bug-20-lookup-error.md) | A lookup error is not absence | A refused job, not the original missing rows |
| [80](bugs/replicas/bug-80-failed-unlink.md) | An unlink is retried | A deleted job's file |
| [95](bugs/replicas/bug-95-damaged-input.md) | Drivers learn of damage | `INPUT_LOST` |
| [112](bugs/catalog-identity/bug-112-rerun-on-older-copy.md) | Workers show the catalog version that they saw | A submission to a rolled-back catalog |
| [132](bugs/replicas/bug-132-check-of-inputs.md) | The check reads an unfinished job's replicas | `RESULT_LOST` |
| [188](bugs/replicas/bug-188-false-result-loss.md) | A listing names unreadable files | A false `RESULT_LOST` |

Bugs 6, 11, 12, 60 and 131 were not found in about 100 seeds, nor was 172 in the modelled simulation. I chose the bugs, and knew them when I wrote the procedures.
I added the rolling procedures, the check during read errors and the shorter rollback after a first attempt had missed 1, 2, 112, 132 and 188. So ten of sixteen overstates the chance of finding a new bug.

## Findings

About 500 seeds found no loss and no wrong result. One found a false `INPUT_CHANGED`: a job that skipped the comparison of a holder's copies recorded only the parts that no other worker had,
so a repeated submission saw more files there. The listing is now recorded before the comparison. `SourceScenarioTest` has the case.

## Not done

`HostedDriver` still models `DriverHost`. About 12,000 lines of scenario tests run on its event loop, with inputs of billions of records that real nodes cannot hold.
