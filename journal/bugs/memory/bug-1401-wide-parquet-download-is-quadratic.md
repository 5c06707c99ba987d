# Bug 1401: a second Parquet download of a wide result takes minutes

**Found by** a model tester, with the script of [bug 50](bug-50-download-heap.md). It is a regression since release 4.0.0.

**Symptom.** Of six concurrent downloads of 600 centers with 4,096 dimensions (24 MB) from three workers of 256 MiB, three were unfinished after 150 s.

**Cause.** Without a row group buffer, `ParquetWriter` decoded each row group once for each column. Since [bug 921](bug-921-row-group-buffer-refuses-wide-jobs.md) such a worker has one buffer, and none while anything waits for heap.

**Fix.** A pass streams one column and prefetches the following ones: at most the values of one batch, 32 KiB, and a sixteenth of the columns. The pages used to retain one batch too, so no reservation has changed.
A row group of 4,096 numeric columns takes 32 passes. Tables of under 16 columns are read as before, and all files have the same bytes.

**Cost.** In one run on five cores, the three downloads without a buffer took 12 to 14 s, against 1.5 s in release 4.0.0, which buffered two row groups. The others took 1.4 s or less.

**Rejected by reading.** A mandatory buffer would halve the concurrent wide downloads, or bring back bug 921. Smaller row groups would make the file depend on the load.
Not tried: requesting the buffer again after each row group, which helps only once it is free.

**Test.** `ResultFormatTest.readsAWideParquetRowGroupInFewPassesThatPrefetchAtMostOneBatch` counts the passes, and fails without the fix.
