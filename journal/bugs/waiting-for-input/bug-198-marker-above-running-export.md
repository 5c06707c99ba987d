# Bug 198: an old marker above a running partition refuses a waiting job

**Found by** a model's review of the listing code.

**Symptom.** With yesterday's `_SUCCESS` and `day=2/_temporary`, the job got `INPUT_INCOMPLETE` at once.

**Cause.** The marker check saw only the `_temporary` beside the marker, but the listing saw all.

**Fix.** The check also requires the subdirectories with `_temporary` to be committed.

**Tests.** `LocalInputTest.ignoresAMarkerAboveARunningExport` and its Python counterpart failed first. On a cluster, the job now waits and reads both partitions.

**Cost.** Two lookups per such directory.
