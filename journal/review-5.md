# Review of the tests and the engine since 400cda44

A model that wrote none of this code read the changes to every test that existed at 400cda44, and nine engine commits:
dcfcb63b, 7ce376b5, fc9837c5, 206addf9, 6a10fcb4, aff44f7a, d135d144, 3a621cad and 031a32f3.

## Finding: a scan's last batch was not counted

`ReadSessionTest.prefetchesAcrossRunsWithinTheRecordLimit` had been given 100 more records, because a reader now refilled its window as soon as a page
was decoded. That is correct only if the task reserves records for its batch. Merges and the scans of forests and k-means do; those of a matching do not.
A `FilterTask` with a full edge buffer could therefore hold one batch per thread more than it declared. Before dcfcb63b the same was possible at the last page of
a chunk. No campaign shows it, because they check block files and declared buffers. The finding comes from the code and the restored test, not from a measured excess.

| Option | Verdict |
|---|---|
| Reserve a batch in the matching's plans | It shrinks the runs, and so changes round counts and smallest fractions |
| Release early only if four readers are open | A scan with four threads has as many |
| Release at the next `readBatch`, or earlier through `RecordReader.releaseBatch` | Chosen. Merges and join runs call it and prefetch as before. A scan refills one batch later; that was not timed |

## Changed tests

| Test | Verdict |
|---|---|
| `ReadSessionTest` | Weaker. The old bound is back, and fails without the fix |
| `DriverScenarioTest.givesALongTask…` | A range had replaced an exact value. It is exact again |
| `MsfPlannerTest` | Three task counts were allowed; each case now has one. The join runs of one case grew from at most 7n to 12.2n records by design (3377db8d); the bound is now 13n instead of 15.6n |
| `TaskInputTest` | The last range's lower bound had fallen to 1. The old one holds, and is back |
| `WeightSorterTest` | The decimals had been narrowed. The old range is back as a further case |
| `ReadWindowTest` | It lost a deleted mode. 300 further seeds now call `retainPages` |
| `SlowWorkerTest.duplicatesARemoteScan…` | As strict: it still fails without `duplicateOnWriter` |
| `RequestBudgetTest` | Accepted. The margins are the same and every total fell, although `DeleteBlocks` rose from 1 to 19 on 16 workers |
| `RemotePartSourceTest` | Accepted: exactly 16 streams instead of 4 calls |
| `MockS3Server` | Accepted: it omits the `If-Match` check only under prefixes that a test names |
| `HungInputTest`, `TimeoutsTest`, `LargeLoadTest`, `RpcTest` and the others | As strict or stricter, or they lost only the cases of deleted code |

`InvariantChecker` and the checks of the fault harness are unchanged.

With `recordBlockId` removed, so that the driver skips every deletion of an open grant, 45 seeds of `SimulationTest` still passed: the end of a job deletes everything.
`SlowWorkerTest` now fails on that mutation, and also tests both sides of a late worker's grace.

## Runs

Small inputs never reach deferred copies, remote loads or direct writes. A scratch build therefore lowered the thresholds `MIN_LONG_LOAD_BYTES_PER_SLOT`, `MIN_REMOTE_LOAD_BYTES`,
`MAX_CACHED_REPLICA_COUNT` and `DirectAppender.MIN_DIRECT_BYTES`, and evicted every block. No run had a violation.

| Build | Run | Seeds |
|---|---|---|
| bf1e0cac | `--workers 15 --max-input-fraction 0.5 --worker-parts` | 12 from 77001 |
| bf1e0cac | `--cores 3 --memory 1g --scale 0.03` | 12 from 78001 |
| Lowered thresholds | `--cores 2 --memory 2g --scale 0.03 --worker-parts` | 25 from 79001 |
| With the fix | `--workers 15 --max-input-fraction 0.5` | 15 from 80001 |
| bf1e0cac | Simulated wide clusters | 1,458 from 500000 |
| Lowered thresholds | Simulated random faults, degraded workers, full disks and shared machines | 3,910 from 600000 |

Not covered: real processes on more than 32 machines, where enlarged blocks and whole-split counts apply; a power loss after direct writes on a real disk;
and direct reads of cold sources under faults.
