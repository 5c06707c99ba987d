# The third independent check

This is a model's check of the changes since d79a979d; the model wrote none of them. All runs shared one machine of 32 cores.
They found no wrong answer, no lost job, and no excess over a memory budget or the cap. They found one needless rerun and one blocked drain.
The same model fixed both, so the check is not independent of those fixes. The [second check](independent-check-2.md) lists how each promise is observed.

## A build with low thresholds

Most new mechanisms start at sizes that a campaign never reaches. Runs marked "low" used a scratch build with these values:

| Mechanism | Product | Scratch build |
|---|---|---|
| Dispatchers | More than 96 workers per core | More than 4 workers |
| Early digest | 2^18 rows; a busy worker needs 6 cores | 64 rows; 1 core |
| Digest segments | 2^24 rows | 3,000 rows |
| Deferred input copies | 512 MiB per core | Always |
| Replicated shuffle | 256 MiB, and a sixteenth of the input | Any that is no larger than the input |
| Multithreaded merges | 10M edges, 16,384 per thread | 512 per thread, also for components |
| Summary of the bitmap | 2^24 ids | 512 ids |
| Forests with a prefix | By cost | Preferred for three of four edge counts |
| Extra tables in campaigns | None | Components and unmatched vertices |

## Fault campaigns

179 schedules and their fault-free nights ran 2,424 jobs and recorded 176,157 operations, without a violation.

| Commit | Configuration | First seed | Schedules |
|---|---|---|---|
| 451c42a6 | 5 coordinators, TLS | 3110000 | 25 |
| 451c42a6 | 15 workers of 2 cores, fraction 0.5 | 3120000 | 20 |
| 451c42a6, low | 12 workers of 3 cores, fraction 0.7 | 3130000 | 30 |
| 451c42a6 | 104 workers, which use dispatchers; fraction 0.12; kills, pauses, empty disks and partitions | 3140000 | 14 |
| 0b4aa114, low | 15 workers of 2 cores, fraction 0.45, TLS, lasting faults | 3150000 | 25 |
| 0b4aa114, low | 9 workers of 3 cores, worker parts | 3160000 | 25 |
| 0d5cffed | 5 coordinators, TLS, 2 cores | 3170000 | 20 |
| b39bf414 | 5 coordinators, TLS | 3180000 | 10 |
| b39bf414, low | 15 workers of 2 cores, fraction 0.5 | 3190000 | 10 |

## Simulation

| Commit | First seed | Mixed | Degraded | Full disks | Wide | Failures |
|---|---|---|---|---|---|---|
| 451c42a6 | 31100000 | 3,000 | 700 | 700 | 250 | 0 |
| 451c42a6, low | 31200000 | 2,000 | 400 | 500 | 100 | **37**, finding 1 |
| 0d5cffed, low | 31200000 | 2,000 | | | | 0 |
| 0d5cffed, low | 31400000 | | 500 | 500 | | 0 |
| 0d5cffed | 31300000 | 2,000 | 500 | 500 | 100 | 0 |
| b39bf414 | 31500000 | 1,500 | 300 | 300 | | 0 |

## Answers

A differential test compared 600 random cases with references in Python, and required identical results across clusters, limits and part counts.
2,419 jobs agreed and none differed. 288 of the cases ran on the low build, and there every table of every job was downloaded and hashed.
Those cases added `--list-components`, `--list-assignments` with five kinds of `--id-column`, `--wait-for-input` with a part that arrives late,
and output to a mock of S3 that fails, delays or drops about two fifths of its requests. 184 of them ran with TLS during 82 kills, pauses and disk losses and 16 credential rotations.

These runs used the product's thresholds:

| Input | Variation | Outcome |
|---|---|---|
| 90M edges on 17.5M vertices, with components in 2 segments | 3, 6 and 12 workers of 6, 3 and 1 cores; 5 of 7 runs lost a worker | One digest, equal to the file's SHA-256; `verify` passes |
| 13 jobs of 1M to 40M rows: forests with dense, sparse, string and IPv4 ids, matchings with and without `--maximize-pairs`, and k-means in 2, 3 and 16 dimensions | 2, 5 and 14 workers of 8, 3 and 1 cores | Identical bytes; `verify` passes |
| A forest of 4M rows, exported in several parts as CSV or Parquet | While `EXPORTING`: a kill of all nodes, a kill or a pause of the driver, two empty disks, a drain, a deletion | 7 of 7 exports have the downloaded rows; a waiting job survives all of it |
| Data directories of 8a89c63 with TLS, 9 results and a running job | Killed, and started with the new release | The 5 results that were saved before are identical, the other 5 valid; a rotation works |

## Findings

**1. Releasing the copies of a shuffle could fail its readers (S2).** A reduce attempt that starts before the copies exist knows only the original replicas.
When storage was short, the driver kept the replica on the emptier machine, which was often the copy. The attempt then failed and was rerun without any fault.
64 fault-free simulated jobs at the product's thresholds did not show it, but full disks during a reduce task do
(`StorageShortageTest.releasesOnlyTheShuffleReplicasThatAReaderMayNotKnow`). The release now deletes the later replicas (72956595).
A first fix kept the oldest replica of every block with a target of one. It passed the test, but was dropped, because it would undo the moves that free a full machine.

**2. A job that waited for its input blocked every drain.** A worker with any stored bytes stayed `DRAINING` until all earlier jobs had finished, and a job can wait
for hours. The drain had not ended after 100 s; it now takes 0.8 s (0d5cffed, `InputMonitorTest.waitingJobDelaysNoDrain`). If the worker is still running when that job starts,
it can show `DRAINING` again until the job ends. The same commit stops advising the cancellation of an `EXPORTING` job, which has no effect.

Not changed: a call through a dispatcher expires by the wall clock. By the code, a worker whose clock is more than 60 s ahead of a driver's rejects every such call,
and the driver then calls it directly and avoids a healthy dispatcher. That costs time only.

## Changed tests

| Test | Verdict |
|---|---|
| `LargeLoadTest` | **Was weaker.** It had required 3 successors within a factor of 2 for each writer, and then only 2 successors. Writers now spare a successor on purpose, so the old assertion fails. It now requires the old balance of three quarters of the writers, and that of the two busiest successors for all |
| `DownloadRoutingTest` | **Was weaker.** An isolated rack had replaced the two cut racks of the second check's finding. That case is restored, and requires that each server reaches every holder |
| `MsfPlannerTest` | **Had lost** the name of the first round, which is restored. The shuffle bound doubles only for a plan that writes each edge twice |
| `StorageShortageTest` | As strict. It waits for the final digest instead of a prefix's |
| `CatalogFormatTest`, `ManifestFormatTest` | As strict. The golden files are unchanged; the result manifest is compared after decoding |
| `CopyQueueTest` | As strict for the new rule of deferral. It still bounds the backlog's size and age, and requires 2 replicas of each block |
| `TableDownloaderTest` | Stricter, by a case with segments |
| `KMeansPlannerTest` | Unchanged |
| `RackSpreadTest`, `HealthDetectionTest`, `ListingFailoverTest` | As strict. Relays repair the old partitions and collectors are gone, so they inject the corresponding faults; a new case covers the relayed partition |
| `SharedTableTest`, the forest's property tests, `DeploymentIT`, `BlockRequestTest`, `DownloadLimitsTest` | Stricter |
| `DriverCallLimiterTest`, `SaturationMeterTest` | Removed with their mechanisms; `DispatchServiceTest` covers the single connection |
| `InputMonitorTest.refusesTheJobAtItsDeadline` | Newer than d79a979d. It has since allowed 0.5 s more, because several workers must now miss the marker |

The other changes adapt constructors, fixtures and the simulation's models, or add cases. `WebPageIT` was not reviewed, and no verdict was tested by mutation.

## Not covered

Power loss on real processes, a real S3 server, the cap during an export, backups, and the Python client were not checked. Dispatchers were hit
as random workers and racks, not singled out. Deferred input copies and the replicated shuffle ran on real processes only in the low build.
