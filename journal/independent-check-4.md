# The fourth independent check

This is a model's check of release 4.0.0, whose engine was rebuilt; the model wrote none of it. All runs shared 5 cores of a machine whose load average reached 370,
so no time below is a benchmark. The record shows no wrong answer, no lost job or result, and no excess over a memory budget or the cap.
It found one wrong figure in the status and one wrong remedy. The same model fixed both, so the check is not independent of those fixes.

    bench/promises OUTPUT_DIRECTORY FIRST_SEED EARLIER_RELEASE_DIRECTORY

## The promises

The list is from the brief, the design and the manual of e5b07db2. A promise counts as checked only if a violation would have failed a campaign on real processes.
Promises marked * are new since release 2.0.0.

### Checked by the record

| Promise | Evidence |
|---|---|
| An accepted job is never lost, and its source may be deleted (P1) | Clients delete the input and the side inputs at acceptance. Every job must succeed |
| The input is on 2 machines at acceptance, in two zones*, and on 3 with `input-replicas` 3* | Block files, in the night without faults |
| A job survives the loss of a zone*, and with `input-replicas` 3 of any two machines* | Those disks are emptied, rolled back, paused or cut off at once. Of three zones, each also has coordinators |
| The result is identical under any failures (P2) | Every table of every job has the digest of the night without faults |
| That holds with `--different`*, `--candidates`*, `--previous`*, `--pair-weight`*, `--where`* and mixed priorities* | The workload `options` has 24 such jobs |
| A Delta or Iceberg snapshot* has exactly its current, selected rows | Each table also has a deleted file and an unselected one. Its result must equal that of a CSV file |
| The results are valid (P3) | The reference solvers check each table of the night without faults |
| A `worker://` job* never succeeds on fewer parts, and is refused only after a disk was replaced | Each worker has its own part, on the disk that it loses. A third of the inputs are sealed, and a third have `--min-records` |
| No node exceeds its memory budget (P4) | `VmHWM` in `/proc`, also before each kill |
| No machine exceeds the cap (P4), also with several workers* | Complete block files, every 100 ms and summed by machine; and the reported peak |
| The fraction that a refusal names is sufficient | Jobs run with exactly that fraction, under faults |
| Rounds, task memory and candidates stay within the plan (P4, S1, S3) | Every status |
| Readers see no result or all of it (P5) | Four readers without retries or digest checks |
| Every S3 object of a succeeded job is complete, and the primary object names its extra tables* | The objects of a mock server that fails a fifth of its requests |
| No committed round is repeated, and a stale driver changes nothing (S2) | Round reports and the drivers' logs |
| An adopted*, stolen*, evicted* or resumed* task changes no result | The digests. The statuses count adoptions and the logs show evictions, but nothing counts the other two |
| States are linearizable, and a request id names one job, also in a batch* | The order of all operations |
| A coordinator with an old or empty disk undoes no commit; jobs resume after a restart of all nodes | The same |
| A damaged block is never used; results return to 3 machines in two zones; deleted jobs leave no file | The disks after each schedule |
| A drain or a rolling reinstall loses nothing | Each disk is emptied as soon as the cluster allows it |
| A degraded worker, a broken path, churn or a clock jump stalls no job | Faults that last until every client has finished |
| An upgrade from 3.0.0 keeps results, and accepted jobs and exports finish* | That release is killed with finished and running jobs, and faults start during the migration |

### Not checked by the record

| Promise | What checks it instead |
|---|---|
| Data is fsynced before it counts, and survives a power loss | `StorageSimulationTest`. A killed process keeps its page cache |
| The cap covers buffers, open blocks, uploaded chunks and downloads | `CapSimulationTest`, `SimulationTest`, `DownloadLimitsTest` |
| The load limit | The planners' property tests |
| Only lost tasks are rerun, within a round | `DriverKillSimulationTest`, `FaultScenariosIT` |
| A surplus replica is deleted only after the others are verified | `StorageShortageTest` |
| A table's snapshot stays fixed while a writer commits* | `TableSimulationTest` |
| Objects are one job's result at every instant, while jobs share a key* | `SharedKeyIT` |
| A changed input refuses a repeated request id*; waits for input, and consumed markers* | `ResubmissionIT`, `ConsumedMarkerTest`, `SealedInputIT` |
| `cluster resume`*, rollbacks of a majority*, backups, and quarantines* | `ResumeIT`, `RollbackSimulationTest`, `BackupIT`, `BlockMigrationIT` |
| Upgrades from 1.0.0 and 2.0.0 | `UpgradeIT` |
| Disk reservations, S3 input, cancellation, timeouts and retention | `SimulationTest`, `S3LoadingIT`, `JobLifeCycleTest` |
| The time in which a priority takes effect*; any other speed; 1,000 workers | The benchmarks |
| Formats and refusals, local output files, credentials, alerts and the Python client | Their own tests |

The reference solvers share the product's readers. The Delta and Iceberg tables are minimal ones that the harness writes, without partitions or checkpoints.

## Planted violations

Each was built into a scratch copy of ce3fe9ab, and each failed its first campaign.

| Change | Report |
|---|---|
| The cap is three times the fraction | `one machine held 2.625 times the cap`, and the reported peak |
| Workers ignore `--zone` | `accepted with 0 of 40000 records on 2 machines` |
| The listing ignores changed disks and its logged predecessor | A job succeeds with another digest |
| A task's key omits its index and its work | An accepted job fails with `NONDETERMINISTIC_TASK` after an adoption |
| Iceberg reads deleted files | `msf-probes-as-iceberg differs`, although the reference solver accepts the result |
| A resident heap of 300 MiB | `VmHWM` of every node |

## Runs

Before the last changes, 248 schedules and their nights without faults injected 560 faults, ran 3,100 jobs to success and recorded 437,184 operations. Successor drivers adopted 889 tasks.
Another 29 jobs were refused because a disk with their parts had been replaced. The default is 3 coordinators and 6 workers of 256 MiB. "Base" is the commit of the product.

| Base | Configuration | First seed | Schedules | Violations |
|---|---|---|---|---|
| e5b07db2 | 12 workers, fraction 0.6 | 4100000 | 25 | 0 |
| e5b07db2 | Options, 3 zones, S3 exports | 4110000 | 12 | 0 |
| e5b07db2 | Options, distinct parts | 4120000 | 12 | 0 |
| e5b07db2 | Upgrades during exports | 4130000 | 4 | 0 |
| e5b07db2, low | Workers of 2.25 GiB and 2 cores | 4140000 | 15 | 0 |
| e5b07db2, low | Options, distinct parts, batches, 3 zones | 4150000 | 12 | 0 |
| Before ce3fe9ab | 110M edges on 4 workers of 2.25 GiB | 4160000 | 10 | 0 |
| Before ce3fe9ab | Options, 18 workers on 9 machines, fraction 0.8 | 4170000 | 20 | 0 |
| e5b07db2, low | 15 workers, fraction 0.5, batches, 3 zones | 4180000 | 20 | 0 |
| Before 2bbe45ab | Options, 3 input replicas, two workers fail during exports | 4190000 | 20 | 0 |
| 2bbe45ab, low | Options, distinct parts, batches, faults during the load | 4200000 | 20 | 0 |
| 2bbe45ab, low | Skewed inputs, copies of worker parts, batches | 4210000 | 15 | 0 |
| Before 2bbe45ab | Upgrades of 12 workers at fraction 0.7, faults during the migration | 4220000 | 4 | 0 |
| 71da71b7 | Options, 9 workers, the smallest fraction | 4230000, 4231000, 4232000 | 14 | **3**, findings 1 and 2 |
| 5528f80f | The same, after the fixes | 4230000 | 8 | **1**, of the harness |
| 5528f80f | The same, with the harness's fix | 4230007 | 8 | 0 |
| 5528f80f | Graphs on 12 workers, the smallest fraction | 4240000 | 15 | 0 |
| 11440271, low | Workers of 2.25 GiB and 3 cores, 3 zones | 4250000 | 14 | 0 |

One further schedule upgraded from 2.0.0. Its 10 jobs had the right results, and the campaign then failed on the files in `blocks/quarantine`, which such an upgrade keeps until a purge.
The harness cannot start 1.0.0, which lacks one of its options.

### The repeat after the last changes

`bench/promises` ran on 4735776a from seed 4300000, in 17 minutes on 5 cores. Its 9 campaigns had no violation in 56 schedules, with 135 faults, 793 succeeded jobs, 88,061 operations and 228 adopted tasks.
20 jobs were refused after the loss of their parts. The largest `VmHWM` of a node of 256 MiB was 166 MiB, and no machine's files exceeded 0.88 of a cap.

The comparison of copies changed once more afterwards. So 8 schedules on copies of worker parts ran on 5e5bd1e5, from seed 4310000, with 18 faults and 118 jobs, and without a violation.

### The build with low thresholds

Several mechanisms start at sizes that these cores cannot reach often. Runs marked "low" used a scratch build with these values:

| Mechanism | Product | Scratch build |
|---|---|---|
| Relays | Beyond 256 workers, in groups of 32 | Beyond 3, in groups of 3 |
| Deferred input copies | 512 MiB per core | 256 KiB |
| Work stealing, and moved loads | 16 MiB | 64 KiB |
| Duplicates of critical tasks, and local scans | 256 MiB, 32 MiB | 512 KiB, 128 KiB |
| Replicated shuffle | A sixteenth of the input | Half of it |
| Input per core of a job, and per load task | 48 MiB, 64 MiB | 256 KiB, 1 MiB |
| Sorted input | 2M edges per core | 5,000 |
| Early digest | 2^18 rows | 64 |
| Direct copies | After 32 replicas of 1 MiB | After one of 4 KiB |

The run on 110M edges used the product's values. Its workers of 2.25 GiB made 15,209 direct reads and 8,414 direct writes, as counted by the preloaded library.

## Findings

**1. The reported peak exceeded a cap that every machine had kept.** At the smallest fraction, four jobs in three campaigns reported `peak_held_records` up to 5.5% above the cap,
while the disks stayed at 0.88 of it. A scratch build logged the driver's replicas at each new peak, and any charge above a worker's share. No worker exceeded its share.
In one case the driver still charged 21,522 records whose deletion it had sent; in another, 10,761 of unanswered copies. A worker admits blocks as soon as it has room, so the driver's sum can include files that never existed together.
Without any fault, replies that were 400 ms late gave 18% too much (`ReportedPeakTest`).

| Option | Outcome |
|---|---|
| Omit replicas whose deletion was sent | Too low while they exist, and wrong for the unanswered copies |
| Limit the figure to the cap | It would hide the files of a restored disk |
| Have workers report their ledgers' peaks | Exact, but a new field in every report, and no sum for a machine with several workers |
| When a worker admits a block, omit what the driver charges beyond that worker's limit | Chosen (5528f80f). Only the figure changes, and no charge is released early |

So the figure now relies on the workers' ledgers for admitted blocks. The samples of the disks remain the independent check.

**2. The refusal of an upload advised a fraction that was refused again.** It named the value that `winnow plan` prints, which does not count the uploaded chunks.
It now advises a fraction of 1, more machines, or an input that the workers can read. Campaigns at the smallest fraction upload nothing.

Not changed: a worker whose disk fails during its start exits with `error: Input/output error`, which names no file.

### Faults of the harness

- It required a result's blocks to hold exactly the rows of its tables. The table `changes` shares blocks with other vertex state, so such a job may now keep twice its rows. No earlier campaign had that table.
- One schedule stalled with 8 of 9 workers. Churn had started the ninth just before its disk failed, it exited, and nothing restarted it. The harness now repeats a failed start, as systemd does. The exit of a worker that listens is still a violation.
- Its first count of direct I/O included the disk probes, and showed 121,276 reads on workers that are too small for it.

## The shortened manual

Each sentence of the guarantees of e5b07db2 was compared with the new page. The shortening lost or weakened none. The limit on Iceberg roots is gone because such a table is now read only at a committed version,
and two pieces of advice have moved to the guides. The new page adds the promises of the coordinators and of S3 output, which other pages had. The other pages were not compared.

One limit is new, and comes from a change of the product (cb8c6015). A job that is sealed or has the exact `--min-records` may skip a slow or silent holder of `worker://` copies. If a part has two holders,
the job can now have loaded the skipped one's copy; before, it read the other, which was not compared either. That matters only if copies of equal size differ, which no campaign tests.
