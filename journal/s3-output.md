# Writing results to S3

## Problem

A pipeline that keeps its results in S3 downloaded them to one client and uploaded them again. The forest has 3 GB, and k-means assignments 60 GB.

## Limits of S3

From the S3 user guide and the API reference of `CompleteMultipartUpload`: an upload has at most 10,000 parts of 5 MiB to 5 GiB, except that the last may be
smaller. A listing returns 1,000 parts. A completion can fail after status 200, with the error in its body. A failed condition gives 412, or 409 for a concurrent write.

## When the parts are written

| Option | Decision |
|---|---|
| Parts before the publication, beside the digest | Rejected. It would hide only the digest, which takes 0.2 s for a forest now (early-digest.md). An S3 outage would lose the computed result, and recovery would need the lineage |
| The leader exports a succeeded job, as it repairs one | Rejected. It has no task scheduler, and `SUCCEEDED` would not mean that the object exists |
| The publishing driver continues | Rejected. Its block table keeps moving replicas, and a successor would need a second code path |
| The publication ends the lease, and a new driver exports from the manifest | Chosen. Every export runs the recovery path. It costs one log entry and one inventory |

A failed export leaves the job `FAILED` with its result, which is repaired and retained like any other.

## Stale drivers

A lease cannot fence a request that is already on its way to S3. So the design makes every such request harmless:

- One logged upload id per table. Any driver's parts have the same bytes, and S3 completes an id once.
- An `EXPORTING` job cannot be cancelled and has no timeout. Otherwise a completion could arrive after `CANCELLED`. A second log entry before the completion
  would allow cancelling until then, but somebody would have to abort the upload of a revoked driver.
- A driver aborts the upload before it fails the job, and the completion is conditional on the entity tag that was logged with the id.

The completion lists the parts itself. With KMS encryption a repeated part gets another tag, so tags that the driver had collected could be outdated by a duplicate attempt.
A successor recognizes a completed upload by the digest in the object's metadata.

## Parts without buffers

A part of 5 MiB has up to 870,000 rows, and the cap can be 4,096. The request needs its length first, and its SHA-256 lets S3 check it. So a task formats its rows twice.
The export and the downloads of its result each get half of the cap's share for buffers. Parts are cut by rows, with the worst case of two bytes per value, so that no pass over the table has to precede the plan. Parquet has offsets only in its footer,
so its row groups are written in parallel too, and the last part gets the sizes of the others.

## What I got wrong

- I required `IsTruncated` in a listing of parts. S3Proxy omits it.
- The first version gave the export the whole share for buffers, although a client can download the published result at the same time.

## Checks

The tests use a mock and S3Proxy. With MinIO on loopback and 8 workers of 256 MiB with TLS, a forest of 6M rows had the published digest after MinIO was paused for 27 s,
and after all 11 nodes were killed; that export resumed with 3 of its 7 parts. The highest VmHWM before those faults was 217 MiB. Nothing was run against AWS.
