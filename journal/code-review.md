# Independent code review

A model that wrote none of the code read the coordinator, driver, worker, storage, client, credentials, TLS, and the
local, S3 and Parquet readers. It did not read the algorithms, the CSV scanner or `bench`. It compared the forced election,
the log flush and the appender's retries with the source of Ratis 3.3.1, and the retries and path signing with that of
the S3 library, and found no mismatch. Parquet, TLS and fsync were read without their specifications.

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| A client token could obtain `node.secret` when an input root contained it, as in every local cluster | A job on that file with an unknown `--columns` value quoted it in the refusal, and all three coordinators logged it | Workers refuse their credential files by file identity. Coordinators log only the code of such refusals |
| An input within the limit of 100,000 files ended every worker | 95,000 parts under `worker://`: `OutOfMemoryError` on three of three 256 MiB workers | The listing is limited to 1/24 of the heap, and so is a client's offer. 11,000 parts run; 30,000 and 95,000 are refused |
| A removed worker stayed in every view as down, so `worker://` jobs waited for it | Reading | Heartbeat replies report removals |
| The fence of a deleted job overflowed and accepted every epoch | Reading | Saturating addition |
| A damage report was acknowledged before it committed, so a failover lost the repair | Reading | The heartbeat reply waits for the commit |
| A corrupt result that nobody read, or a replica with read errors, stayed counted | Known | A scrub every 6 hours; unreadable replicas are reported |
| A buffer timeout during verification at start failed every later inventory | Reading | Verification continues with the next block |
| Credential files were renamed without a directory sync | Reading | `DurableFiles` |
| No test pinned a stored format | Reading | Golden files for blocks, manifests, the catalog log and its snapshot |

Deleting an unreadable replica would have been simpler, but a passing controller fault would then destroy last copies.
A compact or paged listing would allow 100,000 files on small workers. It was not built, because the driver also keeps
objects for each file.

## Second review: algorithms and readers

Another model read the algorithms, the input statistics, the CSV scanner and the Parquet reader. It looked only for wrong
answers, dependence on splitting or cluster size, 32-bit overflow and bounds that an accepted job can exceed. Each defect
has a test that failed before its fix.

| Defect | Evidence | Fix |
|---|---|---|
| The index that pandas stores in Parquet became the weight or a coordinate | `a, b, __index_level_0__` gave a weighted edge | Skipped unless selected |
| Parquet dates, times and timestamps were read as integers | Accepted as a weight, in four types | Refused when selected |
| A row id became the weight | `id,source,target` was accepted | Refused as ambiguous |
| A repeated header became an edge in unweighted input with string ids | Two concatenated files were accepted | Refused by both text parsers |
| Equal Parquet numbers gave different string ids | `10000000` and `1.0E7` | One plain decimal form |
| A Parquet row count below the value count dropped rows | A footer changed from 10 rows to 8 was accepted | The counts are compared |
| The disk bound of string ids came from the file size, which compression shrinks | Reading; in the simulation, admission got 1 byte for each row stored in 8 | Admission uses the loaded size if it is larger |

Signed and unsigned integers, `DECIMAL` and `UUID` match the format's `LogicalTypes.md`. Nulls and page checksums match
quotations of its README and `parquet.thrift`. The encodings were not compared with their specification. Reading found no
wrong answer or overflow in the forest, matching, k-means or the statistics; no job was run for this. The time of the
repeated-header check was not measured.

## 100 small nights

`examples/night.json` 100 times in three minutes, on 3 workers with `retention=15s`, before these fixes. Each cell is the
maximum over the nodes. The heap is the total of a class histogram.

| After night | 20 | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|
| Worker heap, MB | 9.1 | 7.8 | 9.0 | 9.2 | 9.1 |
| Worker RSS, MiB | 103 | 107 | 107 | 108 | 109 |
| Worker disk, KiB | 192 | 236 | 92 | 160 | 44 |
| Coordinator heap, MB | 9.7 | 10.5 | 11.2 | 11.9 | 10.8 |
| Coordinator RSS, MiB | 119 | 120 | 121 | 129 | 124 |
| Coordinator disk, KiB | 2,084 | 2,084 | 2,084 | 2,084 | 2,112 |

The growth of the coordinators' heap looked like a leak. The histograms show collector filler, Ratis's log cache and its
metric reservoirs, and no class of the catalog.

## Open

- Listings are limited for each job, not in total: many concurrent jobs near the limit share one driver heap.
- The queue is limited in jobs, not bytes. Thousands of jobs with options near 64 KiB would not fit a 256 MiB coordinator.
- `worker://` parts with one path and one size count as copies, without a comparison of their content.
- The reservation for loading is 3 times the source size, which a compressed input can exceed before it is planned.
- A repeated header between string ids is still an edge if its names are unknown or plausible ids, such as `u,v`.
