# Bug 265: A job whose manifest exceeds a log entry fails at its end

**Found by** a model developer, from a lead of the model tester of durability.

**Symptom.** A publication over 1 MB, compressed, fails the accepted job with `INPUT_LIMIT_EXCEEDED`. No job of that size was run.
Modelled manifests of 2 billion assignments, from 4,096 tasks on 2,000 workers, have these sizes in the log's encoding. The upper values have random third holders.

| Bytes per row | Blocks | Ids like `worker-17` | EC2 host names | UUIDs as worker ids |
|---|---|---|---|---|
| 24, as with row numbers | 8,192 | 0.18 to 0.19 MB | 0.26 to 0.27 MB | 0.45 to 0.49 MB |
| 56, as with UUIDs | 16,384 | 0.32 to 0.34 MB | 0.44 to 0.48 MB | 0.69 to 0.86 MB |
| 84 | 20,480 | 0.38 to 0.41 MB | 0.52 to 0.59 MB | 0.79 to 1.02 MB |
| 148 | 36,864 | 0.62 to 0.70 MB | 0.81 to 0.97 MB | 1.10 to 1.66 MB |

So the largest intended job reaches the limit only with string ids of 64 bytes or more.

**Cause.** Admission did not know the size of the result.

**Fix.** For a planned result over 32 GiB, the leader encodes a sample manifest with the cluster's worker ids. It refuses the job if the whole would exceed a log entry or a message.

**Limits.** The check is an estimate, which assumes blocks of 8 MiB. An input-fraction cap of a few million records per machine makes them smaller. The limit itself is unchanged.

**Tests.** `StorageShortageTest.refusesAJobWhoseResultManifestExceedsALogEntry` failed without the fix. `ResultManifestLimitTest` checks both sides of the limit on 2,000 workers.
