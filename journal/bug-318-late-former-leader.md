# Bug 318: a replaced disk and a late former leader leave five coordinators without a leader

**Open.** Found by a model tester of the catalog. It is a regression from the omission records that the fixes of bugs
[15](bug-15-old-minority-disks.md) and [114](bug-114-paused-fifth-coordinator.md) use: 2.0.0 recovered in 2 s.

**Symptom.** All five stop while the leader has an entry that no follower has. One follower's disk is replaced. The followers start, and
the former leader 22 s later. In the tester's run it exited with status 1 at each of 21 starts in 90 s, and no leader was elected.

**Cause.** Only the empty member has three peers with non-empty logs. It alone takes its floors and records an omission, under its
random, unfixed log identity. `SupersededLog.findOmission` ignores that omission because the identity differs, so nothing is archived.
`VoteGate.isForeign` is false for an unfixed identity, so `OmissionTracker.observePeers` does see it, and throws. The other three
keep waiting for the former leader's report.

**Test.** `UnilateralOmissionTest.admitsALateFormerLeaderAfterOnlyAReplacedMemberTookItsFloors` is expected to fail, and only with an
`IllegalStateException`. It exchanges reports between five `VoteGate`s, without threads or clocks, and showed the message of the exit. Its
control, in which the former leader starts in time, passes. It does not run `SupersededLog`, so a fix there needs a `RaftCluster` test instead.

**Remedy.** Stop the replaced coordinator, empty its data directory again, and start it together with the former leader. With that step
added to the tester's script, both of two runs showed five exits, had a leader 3 s after the step, and ended with all five `UP`.

**Left to try.** No fix was attempted. By the code, neither one-line way to make the two checks agree is clearly safe:

- If `observePeers` ignores the omission, the empty member still rejects the former leader's entries, and stays empty if that one is elected.
- If `findOmission` accepts it, a member without a log can make another archive the most recent log, or that of another cluster.

Instead, keep an empty member from taking its floors after `MISSING_PEER_TIMEOUT`. It would wait for all four peers, or for three that
have caught up. The other three cannot elect a leader with it anyway. The test's assertion that it has a floor must then go.
