# Bug 540: concurrent inspections of wide Parquet files exhaust the heap

**Found by** CI, where `HeapLimitsIT.queuesJobsWithTheLongestColumnNames` lost a worker once (K30), and explained by a model tester.

**Symptom.** With 16 k-means jobs per worker on 4,096 names of 256 bytes, a worker of 256 MiB ended with `OutOfMemoryError`.

**Causes,** from heap dumps.

- `MetadataPermit` was released for each read, while the footer stayed. Five first inspections held 3.1 MB each, and nothing charged them.
- A footer had each name twice.
- The inspection's output record of 1.1 MB was copied into the next `RunStage`, which doubled that message.
- The input manifest has 2.2 MB, and was stored in parts of 1 MiB. The call, its two envelopes and its receiver held seven copies of a part.

**Fix.**

- A footer that proves wide reserves its heap in the [account](../../heap-account.md), and keeps it until its split has been read. That also covers the load tasks of a wide file with few selected columns.
- A first inspection that will be repeated does not count records, for which it would wait with its columns.
- Footers share their names, large output records are not copied, and a manifest's parts take a 256th of the heap, from 128 KiB to 1 MiB.
- A large encoding grows by a quarter instead of doubling.

**Measurement.** The crash is too rare to count, so an agent allocated a ballast in each worker of the test's cluster (2 workers, 16 jobs, heap of 36 MiB), with three or four clusters on four cores.

| Build | Ballast that passed | Ballast that crashed |
|---|---|---|
| Release 4.0.0 | 0 MiB (2 batches) | 2 MiB in the second batch; 4 and 5 MiB in the first |
| Footers reserved | 5 MiB (2 batches) | 8, 10 and 12 MiB in the first batch |
| Smaller manifest parts too | 10 MiB (4 batches) | 12 and 14 MiB in the first batch |
| The whole account, and two clusters per pair of cores | 8 MiB (16 batches) | 10 MiB in the second batch; with an intermediate build, in the third |

**Tests.** `MetadataPermitTest.wideFooterStaysReservedUntilItsSplitHasBeenRead` and `HeapAccountTest`. The script passes its 20 batches.

**Cost.** A worker of 256 MiB reads one of the widest files at a time, and a stalled read of it delays the other wide files there. A driver on such a worker stores a manifest of 1 MiB with eight calls instead of one.
`MetadataPermitTest.admitsAWideFooterBesideThatOfAStalledRead` is expected to fail.
