# Bug 625: a repetition attaches to a superseded snapshot while the driver is replaced

**Found by** a model tester.

**Symptom.** A corrected Delta table gave the old forest with exit status 0, if the loading job's driver was frozen.

**Cause.** The check assumed that a new driver lists the input again, but it keeps the logged snapshot.

**Fix.** A worker lists each logged snapshot and the current one, and the leader compares them.

**Tests.** `ConcurrentDeletionTest.comparesTheLoggedSnapshotOfAJobWithoutAListing`. The script exits with 0.

**Cost.** Two further listings per table when a loading job is repeated.
