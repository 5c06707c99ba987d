# Bug 921: the row group buffer of one Parquet download gets wide jobs refused

**Found by** a model tester who reviewed the fix of [bug 801](bug-801-parquet-downloads-exhaust-heap.md).

**Symptom.** Beside one Parquet download of an ordinary forest at 30 KB/s per worker of 256 MiB, k-means jobs of 4,096 long column names were refused after a `wait-timeout` of 20 s. They had taken 4 s before that fix.

**Cause.** The buffer was reserved in level `REQUESTS`, which a wide attempt needs for itself. A download that is blocked in a write cannot release it.

**Fix.** Buffered row groups and ranges are `OPTIONAL_DOWNLOAD_BUFFERS`, with a twelfth of the heap in level `RECOVERIES`. They fit beside the loading drivers, and an attempt is charged what they leave, as beside a recovered driver. No ceiling has changed.
No buffer is granted while a driver waits for heap, and a row group's is then released after that group.

The jobs succeeded in 2 of 2 runs. In one run each, no worker crashed in the script of bug 801, with four wide jobs beside four Parquet downloads of 1,000-byte names per worker, or with two beside 60 of 100-byte names. The last two jobs were refused ([bug 802](bug-802-downloads-stall-wide-attempts.md)).

**Cost.** A worker of 256 MiB buffers one row group instead of two, and ranges have a twelfth of the heap instead of an eighth. The effect on speed was not measured.
A wide attempt's real size can exceed its charge by the buffers' size more. A recovered driver beside a wide loading one can wait for a buffer, without a timeout.

**Rejected by reading.** A later level would block wide footers or messages instead. Omitting the buffer on small workers makes each of their Parquet downloads read its rows again for each column.

**Tests.** In `DownloadHeapTest`: `admitsAWideDriverAndItsAttemptBesideOptionalBuffers`, `refusesAnOptionalBufferThatCannotBeChargedInFull` and `releasesAnOptionalBufferForARecoveredDriver`.
