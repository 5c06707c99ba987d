# Bug 311: a restored catalog accepts a foreign directory that sends no sample

**Found by** a model tester of the [fix of bug 285](bug-285-bound-foreign-directory.md).

**Symptom.** Two catalogs of 2.0.0 were upgraded, and one was restored from a backup without loss. A worker then started on its directory
of the other, whose replica had been repaired after the upgrade. Its rows were served, passed `cluster check`, and replaced every true
replica in a rolling reinstall. The tester saw the same with `legacy-files-confirmed` in that directory.

**Cause.** Both catalogs have id 0, and a recovery accepts every skipped version. Only `LegacyDirectoryCheck` remains, and it accepts a
registration without a sample. Files that 3.0.0 wrote are not sampled, nor are those of a confirmed directory.

**Fix.** A worker stores the catalog's upgrade id, which no recovery changes, with its version in `catalog-id`. The leader rejects a second
directory of a worker if it has blocks and another upgrade id. A disk that was replaced after the backup has the right id.

**Left at the time.** A worker's first directory is exempt, because the restore of a backup of 2.0.0 assigns a new upgrade id. A foreign directory that
comes first after such a restore is still accepted, like that of [bug 229](bug-229-foreign-block-as-replica.md). So is a confirmed
directory that was never bound: `LegacyDirectoryCheckTest.rejectsAForeignConfirmedDirectoryWithoutACatalogId` was expected to fail.

**Tests.** `LegacyDirectoryCheckTest.rejectsAForeignDirectoryWithoutLegacyFilesAfterARecovery` failed without the leader's check. Two more
tests cover the healthy directories. The script exits with 0 in both variants. On real processes, a backup of 2.0.0 also accepted its own
upgraded workers, including one with a replaced disk.

**Cost.** One component in a registration, and one field in `catalog-id`. A bound worker of an upgraded catalog serves no block after a start until it has registered.

**Closed.** [Block checksums](../../block-checksums.md) replaced `LegacyDirectoryCheck` and its comparison of file times.
