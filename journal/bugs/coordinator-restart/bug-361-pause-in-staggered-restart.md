# Bug 361: a short pause in a staggered restart leaves five coordinators without a leader

**Found by** a model tester. It is a further trigger of the stall that remains of [bug 342](bug-342-lowered-floor-without-omission.md).

**Symptom.** Five coordinators with intact disks stop during a write, so only the leader has an unconfirmed entry. It starts with one follower, and the other three
11 s later. It is paused for 2.5 s between catching up and its election. It exits with 1 and archives its log. No leader was elected in the 50 s observed, and `/ready` said that
four coordinators had lost their logs. It showed in 2 of 2 runs. One run without the pause passed, and so did one of 2.0.0, so it is a regression.

**Cause,** by reading. Each member applies `VoteGate.MISSING_PEER_TIMEOUT` to its own uptime. Only the early follower therefore abandons its entry floor and records an omission
when the leader's report expires. The other three keep the entry as their floor. The leader archives its only copy, `findLostMembers` counts four, and the floors are never lowered.

**Left at the time.** No fix was tried. The README's remedy, a restart of all five, follows from reading (floors are not stored) and was not run.

**Test.** `UnilateralOmissionTest.supportsACandidateIfTheFormerLeaderPausesInAStaggeredRestart` was expected to fail: only one of five gates supports the most recent log.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
