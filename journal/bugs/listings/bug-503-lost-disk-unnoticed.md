# Bug 503: A job succeeds without the parts of a lost disk

**Found by** a model tester. It includes the known limits of K12 on mounts.

**Symptom.** An unsealed `worker://` job succeeded with 2,000 of 3,000 edges, if the lost disk was reached through a symbolic link, had been mounted after the worker's start, or was unmounted under a running worker.

**Cause.** `ListingEvidence` compared a disk change with the input's unresolved path, and a worker identified its mounts only at its start. It also ignored mounts beyond the 32nd, all mounts if one root hung for 3 s, and FUSE, virtiofs and network mounts below a root.

**Fix.**

- A listing reports the targets of the links that it followed, also if it finds nothing. `PathCover` bounds them to 16 directories. Mounts are registered by their real paths too.
- `DiskInspector` reads the mounts before and after each listing, and every 5 s. A change raises `WorkerInfo.mountVersion` and registers the worker again. A driver counts a listing only if its view has that version, so the change is logged first.
- Beyond 32 mounts, those of one directory are hashed into one entry. A root that hangs is identified by its name, and no longer hides the other roots.

A mount that is added under a running worker is a change only if that process has listed parts below it. Counting every addition, as a restart does, would refuse the first job on a new disk. Parts that no job has listed, and that a later mount hides, remain the same case as deleted ones.
An expired automount is no change.

**Tests.** `DiskInspectorTest` (through the catalog) and `ListingEvidenceTest.comparesAChangeWithTheTargetsOfLinks`. They use the new interfaces, so the failure before the fix is that of the three scripts, which now exit with 0.

**Cost.** Two reads of `/proc/self/mounts` and a `stat` per local mount for each listing, one thread per input root, and one log entry per change. A worker with over 32 mounts reports one change at its upgrade.
`WorkerInfo` and `DiskIdentity` each have a further component.
