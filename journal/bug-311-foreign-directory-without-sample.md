# Bug 311: a restored catalog accepts a foreign directory that sends no sample

**Found by** a model tester of the [fix of bug 285](bug-285-bound-foreign-directory.md). It is open.

**Symptom.** Two catalogs of 2.0.0 were upgraded, and one was restored from a backup without loss. A worker then started on its directory
of the other, whose replica had been repaired after the upgrade. Its rows were served, passed `cluster check`, and replaced every true
replica in a rolling reinstall. The tester saw the same with `legacy-files-confirmed` in that directory.

**Cause.** Both catalogs have id 0, and a recovery accepts every skipped version. Only `LegacyDirectoryCheck` remains, and it accepts a
registration without a sample. Files that 3.0.0 wrote are not sampled, nor are those of a confirmed directory.

**Left to try.** No fix was attempted, for lack of time to test one. Store `CatalogVersions.firstVersion`, which no recovery changes, in the
worker's `catalog-id` when it is bound, and reject a registration with another one. A restore of a backup from before the upgrade gets a new
`firstVersion`, so it needs an exception. Rejecting every second directory with an unassigned version is a smaller change, but would also
reject a healthy worker whose disk was replaced after the backup.

**Test.** `LegacyDirectoryCheckTest.rejectsAForeignDirectoryWithoutLegacyFilesAfterARecovery` is the expected failure: the leader
acknowledges the registration. The script exits with 1.
