# Bug 285: a restored catalog accepts the bound directory of another one

**Found by** a model tester of the [fix of bug 229](bug-229-foreign-block-as-replica.md).

**Symptom.** Two catalogs of 2.0.0 were upgraded, and one was later restored from a backup. A worker then started on its directory of the
other. Its rows were served, passed `cluster check`, and replaced every true replica in a rolling reinstall.

**Cause.** Only the catalog version told the two apart, and a recovery accepts every version that the catalog skipped. A worker with a
version sent no sample of its files, so nothing else checked it.

**Fix.** The catalog also keeps the skipped versions that a recovery has accepted, and a worker sends its sample while its catalog id is 0.
A version exempts a directory from `LegacyDirectoryCheck` only if this catalog assigned it, or has already accepted that directory.

**Tests.** `CatalogPositionFileTest.requiresTheLegacyCheckOfABoundDirectoryUntilItHasACatalogId` failed with the earlier condition. Two new
tests of `LegacyDirectoryCheckTest` cover the leader; the one of the exemptions failed without them. The script exits with 0: the worker is rejected.

**Cost.** One component in the catalog's snapshot. After each start, a worker with files of an earlier release serves no block until it
has registered. Files that 3.0.0 wrote are not sampled.
