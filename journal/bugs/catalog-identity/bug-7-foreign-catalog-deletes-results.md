# Bug 7: workers delete every result after a missed mount

**Found by** the model tester of the operations area.

**Symptom.** Every node booted on an empty directory and formed a new cluster. When the workers returned to their disks before the
coordinators did, they deleted all their blocks.

**Cause.** A catalog had no identity. The new one knew the workers' ids, and its last job id had passed theirs, so both tests of
`ContinuityGuard` passed. `findRetirement` then took every absent id for a deleted job.

**Fix.** A new catalog takes a random id (`CatalogHistory`), which a worker fsyncs before its registration is logged. A worker with
blocks of another catalog is rejected, and refuses block requests and downloads, until a recovery abandons that catalog. It then
deletes all its blocks before it takes the new id, because their ids may name other contents there. Heartbeat replies carry a
generation id, so that a worker that kept running registers again before it applies a reply of a replaced catalog.

Catalogs and directories of earlier releases all have id 0. A random id at the upgrade was rejected: a backup from before the
upgrade would then be foreign to the workers that hold its results.

**Test.** `CatalogHistoryTest.rejectsAKnownWorkerWithBlocksOfAnotherCatalogUntilTheirLossIsAccepted` fails if every catalog has id 0: the worker is accepted.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** A `catalog-id` file per worker, appended components in the catalog and in two messages, and one more unlogged registration
per worker after its start and after a majority restart.
