# One request commits an S3 result

## Problem

A result with an extra table spanned two reusable keys, and release 3.0.0 kept them consistent by deleting and rewriting objects. Each worker inferred
from digests, entity tags and header rows which job owned an object. That took 430 lines (`ObjectReplacement`), and ten tests were marked as expected failures:
a delayed deletion removed a later job's table, a new extra table stayed beside an old primary table, and a primary object stayed without its extra table.

The cause is that a deletion cannot be fenced. `If-Match` does not help, because some servers ignore it, and equal content has an equal entity tag.
A multipart upload can be fenced, by aborting it.

## Design

[S3 output](../docs/results.md#s3) describes it: a lease per key, immutable keys for extra tables, the primary object as the manifest, and copies after the commit.
No reusable key is deleted, so a job that would leave an obsolete copy is refused.

| Option | Why not |
|---|---|
| More ownership rules | Every rule read the state and then deleted, so the delayed deletion remained |
| Refuse every existing key | Safe and smallest, but a nightly job on a fixed key would stop working |
| Only immutable keys, without copies | Breaks every reader of `NAME.TABLE.csv` |
| Make the copy with `CopyObject` | It would save the second formatting of the table, but a delayed copy request cannot be aborted, and one request copies at most 5 GB |

The cost is that an extra table is formatted and uploaded twice, and that every export has one more log entry and one more task. I did not time it.

## Decisions

- **The lease is not part of the job's entry.** `winnow delete` and the retention remove a failed job, but not its open uploads. A lease that ended with the job
  would let the next export commit, and then be replaced by a delayed completion on a server without conditions.
- **A driver logs `AbandonExport` before it cleans up.** My first plan let the driver clean up at once, as in 3.0.0. But a stale driver that aborts the primary upload,
  sees no commit and deletes the immutable keys destroys the export of its successor, which opens a new upload under the same export id and commits.
  Leaving all cleanup to the leader is safe too, but a temporary cluster stops as soon as its job has failed.
- **An upload is logged with its part count.** The cleanup completes copies without the driver's part sizes. If a copy's upload was aborted from outside and
  opened again, it would otherwise complete a truncated object.
- **`RecordExportUpload` names the upload that it replaces,** so that a delayed duplicate does not remove a later upload from the lease.
- **A waiting job has a driver,** because only the driver keeps the result of an `EXPORTING` job replicated. It waits without a timeout behind a running export,
  which has its own timeouts, and for `wait-timeout` behind a cleanup.
- **`_MANIFEST.json` is also invalidated by the replaced export id.** A rerun with equal digests used to keep the manifest, which would now name deleted keys.
- **Tables of release 2.0.0 all count as copies.** They have no metadata that marks a primary table, and reading their header row was one of the deleted inferences.
  The error is a refusal, for a primary table of 2.0.0 that is itself named like `NAME.components.csv`.
- **Uploads of earlier releases are presented as leases with an empty export id** (`LegacyExports`), so one cleanup serves both, and old logs replay unchanged.

A separate task for the check of the copies, before loading, shifted the placement in the seeded `ExportReplicaTest`, whose setup then found no suitable block.
The check is now part of the task that checks the access, which also saves a round trip.

## Tests

`SharedKeyIT` checks the invariant after every request while three jobs share a key. Its first version killed no driver, because of a bug in the test, which its assertion on the number of faults showed.
Three deliberate faults were each detected: a commit before the immutable keys by `SharedKeyIT`, a cleanup that reads the export id before its abort by `ExportCleanupTest`,
and leases without exclusion by `ExportLifeCycleTest`.

## What servers do

Measured on loopback with botocore 1.43.11, whose service model has `IfMatch` and `IfNoneMatch` on `CompleteMultipartUpload`, and `NoSuchUpload` as the error of an abort.

| Request | MinIO 2025-01-20 | SeaweedFS 4.18 |
|---|---|---|
| Completion with a condition that fails | 412, and the upload stays open | 412 |
| Completion after an abort, or repeated after a later result | 404, no effect | 404, no effect |
| Abort after the completion | 204, and the object stays | 204, and the object stays |
| Listing the parts of an ended upload | 404 | 200 |
| Equal bytes from two uploads | Equal entity tags | Equal entity tags |
| Of 300 aborts that raced a completion, the object appeared after the abort and the following `HEAD` | 0 (178 completions won) | 0 (36 won) |

On both, a forest of three parts with its components was exported to a key with `ä` and `+`, then replaced, and a job without components was refused. All digests matched, and no upload or replaced key stayed.

I had assumed that listing an ended upload fails everywhere. SeaweedFS answers 200, so an upload counts as open in the guard of the manifest's deletion only if it has parts.
A SeaweedFS maintainer states in pull request 11025 that a completion which the server is already executing can finish after an abort has been answered. The 300 races did not show it, but it is a documented limit.
Amazon S3 was not available for a test.

## Independent review

A model that had not written the design reviewed it. It found no violation of the invariant while the catalog is intact, and these faults:

| Fault | Correction |
|---|---|
| A backup had the upload of the immutable key, but not yet the primary one. After a restore, the cleanup deleted the table that the committed primary object named | The cleanup always reads the export id, and deletes immutable keys only after it has aborted the primary upload |
| A failing cleanup blocked its key, and only the leader's log said why | The waiting job's status and reason quote the failure |
| The holder of a lease got no new driver while jobs that waited for it had every slot, until they failed | A holder goes first, and may take one more slot |

With real processes and the mock server, which ignored conditions, these were correct: an upgrade from a 3.0.0 cluster that stopped between its copy and its primary object,
whose completions then arrived after a later result; a batch that drops a table and is retried; keys with empty or dot segments; and, after the correction, a restore.
A job whose primary key is another's copy replaces it, which is a known issue. Overlapping batches, and deleted or cancelled holders, were checked by reading the code and its tests.

Disabling any of the six rules failed a committed test. Two finer mutations passed: a lease on the primary key alone, and the manifest's deletion without its second comparison.
Both now fail a test, as does a successor that ignores `AbandonExport`. The deleted `StaleExportTest` had covered the deletion's guard for tables, so two of its scenarios are back for the manifest.
The other changed tests are as strict as before, or tested deletions that no longer exist.

There is no command that ends a lease. It would let a delayed completion replace a later result, and another key is always available.
