# Bug 92: workers keep the lost log's membership view

**Found by** a model tester.

**Symptom.** After a recovery beside running workers, `worker://` jobs succeeded without the parts of a worker that had joined since.

**Cause.** The recovered catalog issued the lost log's membership versions again, so incremental view updates skipped those changes.

**Fix.** A worker that sees a new generation id in a heartbeat reply discards the reply, registers again and fetches the whole view.
Membership versions also skip ahead by the clock, because a leader answers a version above its own with `NotLeader`.

**Tests.** `MembershipAgentTest.registersAgainAndReplacesItsViewInANewGeneration` and `CatalogRollbackTest.skipsDriverEpochsAndMembershipVersions`.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** One full view for each worker that uses one, after a majority restart.
