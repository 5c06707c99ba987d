# Bug 1155: after a restore, a retry starts from the job's own result through a link

**Found by** a model tester of the fix of [bug 1041](bug-1041-recovered-job-starts-from-own-result.md).

**Symptom.** The retry named its `previous` through a link to the output directory, and replaced 39,391 changes with none.

**Cause.** The check applied only to the location that the recovered job had read. But the catalog lacks the digest of the lost result, so any local file may be that result.

**Fix.** The history keeps the recovered job instead of its locations. A local `previous` or `initial_centers`, or one that selects that job's S3 output, is accepted only if it has the names, sizes and modification times of files that the job offered, or that an accepted job of the request id read.

**Test.** `RecoveredJobTest.acceptsOnlyTheLocalFileThatARecoveredJobHasOffered`. An earlier test expected that any local file under a new name is accepted, which is this bug. It now names an S3 copy.

**Cost.** A local copy, or the right file under another path, needs a new request id or `winnow delete`.
