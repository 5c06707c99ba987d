# K8: another catalog's copies hide an old result

**Found by** the author of the block checksums, as a limit of the migration.

**Symptom.** If all holders of a result from before 4.0.0 first started on another catalog, whose repair copied blocks with the same ids to them, their own catalog showed `RESULT_LOST`.

**Cause.** A worker serves the newest file of a block. It returns to the older one only when a catalog names its checksum, which the migration has yet to find.

**Fix.** When a worker attaches to a catalog, `BlockStore.removeDisplacingFiles` quarantines each file with another catalog's tag if the block has a file without one. The scanner then restores that file, and reports it for a repair.
Trying every file in the migration would need reads of files that the store does not serve.

**Test.** `ForeignBlockTest.migratesFilesThatAnotherCatalogHasDisplacedOnEveryHolder`, with real storage in one process. It was not run with old releases' processes.

**Cost.** One pass over the blocks in memory per restart of the coordinators.
