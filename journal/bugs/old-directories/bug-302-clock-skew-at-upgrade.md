# Bug 302: a wrong clock under 2.0.0 blocks the upgrade

**Found by** a model tester. The fixes of [bug 229](bug-229-foreign-block-as-replica.md) and bug 164 caused it.

**Symptom.** The leader's clock had been 11 minutes ahead during the retained jobs. The upgrade rejected every worker, and the remedy, a copy
of another worker's `catalog-id`, found no such file. With the clock 3 s behind, a deleted result stayed in quarantine.

**Cause.** Both checks compare a worker's file times with the leader's job times.

**Fix.** Only the remedy is fixed. An operator confirms a directory by creating `legacy-files-confirmed` in it, which needs neither another
worker nor a restart.

**Left at the time.** The rejection and the quarantine remain. The catalog of 2.0.0 has no time from a worker's clock, and a worker's directory does not
store its incarnation, so a wrong clock looks like another catalog's job with equal ids and sizes. Two changes were considered and dropped.
Accepting workers that agree on the offset would serve foreign rows if all of them miss their mounts. A wider tolerance for deletions
would let another catalog delete results. Verifying the digest of a whole table could decide both, and was not attempted.

**Tests.** `CatalogPositionFileTest.skipsTheLegacyCheckOnceAnOperatorConfirmsTheDirectory` failed before the fix. The expected failures were
`LegacyDirectoryCheckTest.acceptsAllWorkersIfTheLeaderClockWasAheadDuringTheJob` and
`BlockQuarantineTest.deletesTheFileOfAResultIfTheLeaderClockWasBehind`. In a copy of the script that follows the new remedy, all three
workers are still rejected at first; they then register, and the result is intact.

**Closed.** [Block checksums](../../block-checksums.md) replaced `LegacyDirectoryCheck` and its comparison of file times.
