# Bug 711: full or drained workers block every submission

**Found by** an independent tester of the fix for [536](bug-536-submission-without-witnesses.md).

**Symptom.** With full disks on four of seven workers, `run` failed after 2 minutes although its job succeeded. With most workers drained and stopped, submissions got status 503.

**Cause.** A worker needed a new file to store the catalog's version. Drained workers counted toward the quorum.

**Fix.** If the temporary file cannot be written, a worker overwrites the version within the first sector of the existing file, and fsyncs it.
While most workers are down, half of those that are not draining confirm a submission. A restart therefore also waits for more than half of that set.

**What remains.** A full copy-on-write file system may refuse the overwrite too. A power loss during an overwrite that lengthens the file can leave it corrupt, which its checksum reports at the next start.

**Tests.** `CatalogPositionFileTest` and `RollbackSimulationTest`.

**Cost.** After a restart, draining workers no longer make up for absent active ones. No stored format changes.
