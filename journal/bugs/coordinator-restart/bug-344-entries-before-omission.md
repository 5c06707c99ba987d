# Bug 344: a healed partition makes a follower report a possible loss

**Found by** a model tester, in the check of the fix of bug 319.

**Symptom.** Two of five coordinators restart together while a follower is cut off. When the partition heals, that follower can exit, archive
its log and stay `DEGRADED` with a possible loss. All disks are intact, and submissions succeed.

**Cause.** Only the two restarted members record the omission. The leader sends new entries before the follower's probes show it the omission,
and `OmissionTracker.acknowledgeOmission` takes those for entries that the others lacked.

**Rejected, by reading.** No fix was run.

- If the two recorded no omission under a running leader, a commit of theirs and the follower's could be overwritten silently.
- If a follower accepted entries only after it had probed the leader, a one-way cut would block its replication.
- If the leader honored its peers' omissions, a stale one would exclude a current follower.

**Test.** `UnilateralOmissionTest.keepsAFollowerThatReceivesEntriesBeforeItLearnsOfItsOmission` was expected to fail. The script still exits with 1.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
