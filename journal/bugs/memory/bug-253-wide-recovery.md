# Bug 253: recovering wide jobs crash their host

**Found by** a model that checked a lead from the fix of [bug 174](bug-174-long-column-names.md), on real processes.

**Symptom.** All 16 workers were killed under 16 accepted k-means jobs with 1 MiB of column names. One worker returned 8 s before the others, and ended with `OutOfMemoryError`.

**Cause** (read, without a heap dump). That worker got every driver, and each read its input manifest before it reserved heap for the columns.

**Fix.** The drivers of a host read stored input manifests one at a time. A driver whose read fails, or whose block is unavailable, discards its parts and releases the reservation.

**Test.** `ColumnQueueTest.successorWaitsWhileAnotherDriverReadsItsInputManifest` failed without the fix.

**Script.** All 16 jobs succeeded, and no worker crashed.

**Cost.** A read from a silent holder delays the host's other recoveries by up to 5 s.
