# Bug 801: slow Parquet downloads of long names exhaust the heap

**Found by** a model tester.

**Symptom.** With 60 slow Parquet downloads of 1,000-byte vertex names each, and three small jobs, workers of 256 MiB exited with `OutOfMemoryError`.

**Cause.** A download is charged 256 KiB. It also retained a second batch and a page for each string column, and the two buffered row groups were not charged.

**Fix.** `ParquetWriter` drops a source batch or a page above 8 KiB after its use. Buffered row groups and ranges are reserved in the account, and are read again if that is full.
A row group's buffer is released after that group once a job or a download waits for heap. A batch of CSV has about 48 KiB at the table's mean row size.

| Live heap with 60 downloads, one run each | Before | After |
|---|---|---|
| None | | 7.7 MB |
| Parquet | 34.2 MB, then the crash | 29.4 MB |
| CSV | 29.4 MB | 26.8 MB |

Of each download, 40 KiB are the thread-local arrays of `PageDecoder` and `RecordDigest`, by their sizes in a dump. The first four downloads and the batches of the slots remain uncharged. TLS was not measured.

**Speed.** In three alternating runs of four downloads on three cores, 94 MB of CSV took 0.30-0.58 s before and 0.30-0.67 s after, and 110 MB of Parquet 0.68-1.16 s and 0.67-1.13 s. The files were equal.

**Rejected.** Batches of 16 rows instead of 32 made Parquet with short names 15 to 20% slower, in one run.

**Tests.** `ResultFormatTest.retainsOnlyASourceBatchOfShortNames` and `readsParquetRowGroupsAgainOnceTheirBufferIsReleased`. The crash itself was checked with a script only.
