# Bug 50: Concurrent downloads crash a worker

Found by the model testers of the stress and clients areas.

## Symptom

56 slow downloads of Parquet with ids of 200 bytes, or of 4,096 columns in any format, ended a worker of 256 MiB with `OutOfMemoryError`. So did 6 downloads of a wide Parquet file.

## Cause

Each download counted as 600 KiB, whatever its manifest, columns, strings and footer took.

## Fix

- `DownloadHeap` charges a download for its manifest's columns and blocks, and for Parquet's columns and row groups, against a sixth of the heap. One that does not fit drops
  the manifest and waits for up to 20 s. Concurrent manifest requests are limited too, because a manifest's size is unknown until it arrives.
- The batch of a CSV or page download belongs to its slot, so a preempted download keeps only the formatted bytes.
- A Parquet download reads strings in batches of 32 rows, and reuses one batch to read a row group again.
- The footer is streamed (bug 49).

Charging the worst case of string columns instead would have let only about 25 downloads of ordinary host names run at once.

The first version had two mistakes. A waiting thread's frame retained the manifest. And when a client disconnected during the footer, the Parquet library formatted the whole footer as its error message.

## Tests

`HeapLimitsIT.servesStalledDownloadsOfAWideResult` and `servesStalledParquetDownloadsOfLongIds` fail without the fix. `DownloadHeapTest` covers the queue.
The three scripts exit with 0, and every download in them got status 200 or completed.

## Cost

A worker of 256 MiB serves about 6 CSV or 2 Parquet downloads of 4,096 columns at once. Further ones wait, and get `CLUSTER_UNAVAILABLE` after 20 s.
