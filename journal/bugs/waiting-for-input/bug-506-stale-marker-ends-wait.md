# Bug 506: A waiting job takes last night's export

**Found by** a model tester (K14).

**Symptom.** A waiting job succeeded at once with the previous export, through another spelling of the path, a dated job name, after a refused night, or after a restore. An eviction from the table had the same effect.

**Cause.** `ConsumedMarkerTable` was keyed by the job's name and the text of its location, was written only at acceptance, and treated a marker that it had forgotten as new.

**Fix.**

- A marker's key is a hash of its real location and its version. The driver logs `ConsumeMarkers` as soon as it has listed the export, so the job's outcome is irrelevant.
- The leader decides, because a driver cannot be sent the keys of a location that nobody knows yet. A marker ends the wait of the jobs that were submitted before its first listing, of the batch that made that listing, and of a request id that has listed it.
  The check precedes the log entry, so replaying an old log cannot make coordinators disagree.
- An eviction or a recovery advances a horizon in modification time. An unsealed marker from before the horizon and the job's submission does not end a wait.
- The entries of release 4.0.0, and the offers of its clients, are still matched by name and location.

**Tests.** `ConsumedMarkerTest`, `ExportMarkersTest`, `SealedInputIT`, and the four scripts.

**Cost.** One more log entry for a job whose input has a marker. A waiting job awaits it, and any other overlaps it with its load. A later batch needs `--reuse-input` whatever its jobs' names are.
So does an unread export from before a restore, even if it is copied into place later with its old times. The catalog's header and the table's entries have further components.
