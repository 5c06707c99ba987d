# Bug 318: a replaced disk and a late former leader leave five coordinators without a leader

**Found by** a model tester of the catalog. It is a regression from the omission records that the fixes of bugs
[15](bug-15-old-minority-disks.md) and [114](bug-114-paused-fifth-coordinator.md) use: 2.0.0 recovered in 2 s.

**Symptom.** All five stop while the leader has an entry that no follower has. One follower's disk is replaced. The followers start, and
the former leader 22 s later. In the tester's run it exited with status 1 at each of 21 starts in 90 s, and no leader was elected.

**Cause.** Only the empty member has three peers with non-empty logs. It alone takes its floors and records an omission, under its
random, unfixed log identity. `SupersededLog.findOmission` ignores that omission because the identity differs, so nothing is archived.
`VoteGate.isForeign` is false for an unfixed identity, so `OmissionTracker.observePeers` does see it, and throws. The other three
keep waiting for the former leader's report.

**Fix.** A member with an empty log omits a peer only if two others have their floors, so that its vote completes a majority. Otherwise the
others still need that peer, and it waits with them. `findOmission` now also accepts the omission of a member without a fixed identity, so
that a start archives the log instead of exiting again.

**Rejected, by reading.** If an empty member never omitted a peer, two running members, a restarted one and a replaced one would elect no leader.

**Tests.** In `UnilateralOmissionTest`, `admitsALateFormerLeaderAfterTheTimeoutOfAReplacedMember` and
`archivesALaterLogForTheOmissionOfAnEmptyMember` failed without the fix. The first no longer asserts that the empty member has a floor, which
was the bug. `letsAnEmptyMemberOmitAPeerIfItsVoteCompletesAMajority` covers the rejected case.

**Script.** It exits with 0, and the former leader never exits.

**Cost.** By the code, a coordinator that starts on another cluster's directory archives it, instead of only exiting, if an empty member has
omitted it and has not yet heard from a leader.
