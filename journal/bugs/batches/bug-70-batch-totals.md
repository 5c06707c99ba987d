# Bug 70: a night looks complete although results are lost or jobs never ran

**Found by** a model tester of the web page (reports 1 to 5).

**Symptom.** The page showed "Succeeded 40 of 40" with all workers dead, "133 of 133" for 200 jobs whose client was killed, and "0 of 4" after 25 results had expired. Progress reached 98% without workers. A dead leader stayed `UP` below a banner that scrolled away.

**Cause.** The cluster knew a batch only through its retained jobs, and counted their states. Progress was elapsed time over estimated time. The page reported only a request that had failed.

**Fix.** `batch` declares its job names (`POST /v1/batches`). The catalog's `BatchTable` stores hashes of the names that are unsubmitted or removed, and the totals count them and the unavailable results. A result that was written to S3 does not count as lost. Progress is at most the finished share of the work, and a blocked job has no estimate. The page dims its content below a sticky banner after an error or 3 s without a response.

A declared job count was rejected, because it is wrong for two manifests with one request id.

**Cost.** One more log entry per run, and three new records. An entry has at most 10,000 names of each kind and 32 runs, and is charged in `CatalogBudget`. At most 32 entries without jobs are kept for more than a minute. A batch that would add jobs to a full catalog now fails before its first submission. The Java client's submissions have a member that earlier coordinators do not know. A client that declares no run gets no count of unsubmitted jobs.

**Tests.** Three tests of `WebPageIT` (unsubmitted and deleted jobs, a paused coordinator, no workers) fail with the earlier page on the new server. `BatchStatusTest` covers the catalog, the estimate and the budget. It fails if any one of the lost, unsubmitted and removed jobs is not counted, or if progress is elapsed time alone. The exception for S3 has no test. The mock coordinator of `MainTest` now accepts the declaration. The reports have no scripts.
