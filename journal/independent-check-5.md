# The fifth independent check

This is a model's check of release 5.0.0 at commit 2cf522e6; the model wrote none of its code. The runs shared 12 overloaded cores, so nothing here is a benchmark.
The records show no wrong answer, no lost job or result, and no excess over a memory budget or the cap. One checker reported 12 violations, all of which were [its own faults](#reported-violations).

    bench/promises OUTPUT_DIRECTORY 5500000 EARLIER_RELEASE_DIRECTORY

## The promises

The [fourth check](independent-check-4.md#the-promises) lists the unchanged promises and their evidence. The table has those that are new or changed since release 4.0.0.
A *campaign* is one of `bench/promises`, and the other runs are described [below](#runs). The named tests were not run for this check.

| Promise | Run that a violation would have failed | What else checks it |
|---|---|---|
| An upgrade from 4.0.0 keeps results, and accepted jobs and exports finish | Campaign `upgrade`, from e5b07db2 | `UpgradeIT` |
| Sealed copies with checksums give the same result under faults | Campaign `sealed` | `SealedShardTest` |
| A seal refuses an old part of the sealed size | Reproduction of bug 519 | `SealedInputIT` |
| Every answering holder's copy is compared | None; all copies are equal | `SourceScenarioTest` |
| A wait ignores a marker that an earlier batch listed; a disk that is lost under a running worker is noticed | None | `MarkerConsumptionTest`, `DiskInspectorTest` |
| An accepted job continues in one zone if no other has room or is reachable | Reproductions of bugs 526 and 527 | `ZoneShortageTest` |
| Admission counts the disks outside the largest zone | Reproduction of bug 528 | `ReplicaAdmissionTest` |
| A shortage alone deletes no third replica | Reproduction of bug 530 | `PromisedReplicaTest` |
| A third replica yields to another block's second, and only if that makes room | Reproductions of bugs 1151 and 1272 | `PromisedReplicaTest` |
| An accepted job waits for disk space without `wait-timeout` | Reproduction of bug 1434 | `DiskWaitTest` |
| A deadlock over disk space fails one job at a time | None | `DiskWaitTest` |
| An accepted job outlasts a slow restart of the cluster | Reproduction of bug 1344 | `StaggeredRestartSimulationTest` |
| `wait-timeout` pauses without a leader; a lost input is loaded again when its source returns | None | `WaitTimeoutTest` |
| No submission is confirmed while most workers are down | Reproduction of bug 536 | `RollbackSimulationTest` |
| A restart waits for the workers that can reveal a rollback | None | `RollbackSimulationTest`, `SurvivorSimulationTest` |
| `--retry-failed` replaces an accepted job only once the replacement is accepted | Reproduction of bug 524 | `JobReplacementTest` |
| A repeated submission notices a replaced S3 object | None, but one history shows it | `S3ReplacementIT` |
| A delayed deletion spares a later `_MANIFEST.json` | None | `S3ReplacementIT` |
| The log survives a failed fsync | None; only workers' fsyncs fail | `LogDirectoryTest` |
| Wide jobs queue for heap, and a driver leaves a host that is too small | None | `HeapLimitsIT`, `DriverHeapTest` |

The guarantees are narrower than those of 4.0.0 in five places:

- A result that is published in one zone is lost with that zone until it is copied. Such a job used to fail.
- A wait for disk space, or for machines under the cap with `input-replicas` 3, has no time limit without `--timeout`. So "completes or fails" (P1) can need an operator.
- An accepted job with over about 14,000 load tasks fails with `MEMORY_LIMIT_EXCEEDED` if no worker above 256 MiB is up (P4).
- P5 holds in S3 for readers that follow the primary object.
- The load limit counts distinct edges.

## Runs

No seed was repeated, and no limit was changed. The jobs and operations of campaigns include their nights without faults.

| Run | First seed | Schedules | Faults | Succeeded jobs | Operations | Highest `VmHWM` of 256 MiB | Cap used | Violations |
|---|---|---|---|---|---|---|---|---|
| 10 campaigns | 5500000 | 64 | 147 | 917 | 60,603 | 171 MiB | 0.88 | 0 |
| The same, with the [properties for large clusters](../docs/testing.md#fault-campaigns) | 5520000 | 64 | 132 | 931 | 63,151 | 169 MiB | 0.88 | 0 |
| Options in 3 zones, on 42ccf715 | 5540000 | 8 | 15 | 120 | 7,797 | 158 MiB | No cap | 0 |

Successors adopted 370 tasks in the first two runs, and 14 jobs were refused after the loss of their parts. The campaigns with workers of 2.25 GiB reached 252 MiB.
The last row follows the fix of bug 1473, which changed only how `--where` reads times.

**Histories.** Another model wrote a separate recorder and checker for release 4.0.0, which are not in this repository. They overlap faults, disturb the clients' requests, export to MinIO, and check forests and matchings with their own code.
In each history, the checker detected all 16 falsifications of the record. It sees only the reported peak under the cap.

| Configuration | Seed | Faults | Jobs | Requests | Highest `VmHWM` | Violations |
|---|---|---|---|---|---|---|
| 3 coordinators, 6 workers in 3 zones | 5510001 | 29 | 372 | 6,168 | 144 MiB | **1**, of the checker |
| 5 coordinators, `input-replicas` 3 | 5510002 | 30 | 234 | 5,049 | 143 MiB | 0 |
| 2 zones, fraction 0.8 | 5510003 | 31 | 285 | 5,829 | 147 MiB | **11**, of the checker |
| Inputs three times as large | 5510004 | 25 | 215 | 4,891 | 150 MiB | 0 |

**Power losses.** A third harness records every fsync. Right after an acceptance or a publication, it drops all unsynced writes and erases the worst tolerated machines or zone.
Seeds 5530001 to 5530007 had 28 such power losses and 137 other faults, with 2 and 3 replicas and up to 3 zones. All 458 jobs succeeded with the expected digests.

**Reproductions.** The scripts of the 11 bugs in the first table ran once each on real processes, and none showed its bug. That of bug 1272 evicted no replica.

## Reported violations

**Seed 5510001: status 400 with `OUTPUT_CHANGED`.** A client repeated the submission of a job that had succeeded. The coordinators' logs and the reads of the object show that another job had replaced its S3 key 0.24 s later.
Release 5.0.0 [promises this reply](../docs/nights.md#repeat-a-submission), and the checker predates it. The description of that reason code names only another program or cluster, and the HTTP reference omits the reply.

**Seed 5510003: 11 refusals with `INPUT_FRACTION_EXCEEDED`.** The recorder gives 15% of its jobs `input-replicas` 3, and the checker expects them to fit wherever two replicas do.
All 11 had three replicas, and were refused before their acceptance. For the 10 with integer ids, `winnow plan` of 4.0.0 and of 5.0.0 refuses with the same figures.

**Five suspect blocks, which are no violations.** The power-loss harness lists any block with too few fsynced replicas at the acceptance, and did so three times before it printed details.
Two had one replica. In further runs, both blocks of that kind had a replacement of equal size that was fsynced on two machines before the acceptance.
The third was being written to three machines at once, and other jobs' result blocks were too, because computation runs ahead of the commits. The explanation of the first three is therefore an inference.

## Not checked

- The promises marked "None" above, and those that the fourth check leaves to other tests, apart from power losses.
- The README's known issues, which remain open.
- Restores, recoveries, credentials, upgrades from before 4.0.0, and the changed rules for formats and `--where`.
- More than 18 workers, real machines and speed. No run used the build with low thresholds, and no violation was planted in the product.
