# Bug 561: An exact count does not lift a disk change after a second listing

**Found by** a model tester.

**Symptom.** A complete input with the exact `--min-records` was refused for an unconfirmed disk change, if another worker restarted during the listing.

**Cause.** The second listing, which waits for skipped workers, allowed no proof by the count at all.

**Fix.** It skips no worker, but leaves a changed disk to the count. `LoadPhase` refuses the job once a load of all listed parts has another count.

**Tests.** `ReplacedDiskTest.decidesByTheRecordCountAfterASkippedHolderReturns`, and the tester's script.

**Cost.** None.
