# Bug 342: a brief start of the fifth coordinator makes a lost commit silent

**Found by** a model tester, in the check of the fixes of bugs 318 to 320. It is a remainder of [bug 15](bug-15-old-minority-disks.md).

**Symptom.** Only the fifth coordinator has a commit, because two others have old disks. All five start, and the fifth is killed before its
election. The four elect a leader after 10 s. The fifth later rejoins as `UP`, and the only copy is overwritten without a report.

**Cause.** `VoteGate.updateFloors` recorded an omission only with the first floors. The four later lowered their entry floor and recorded nothing.

**Fix.** A member that stops waiting for a missing peer's entry records that peer's omission. An empty member does not, because the others may
still need that peer ([bug 318](bug-318-late-former-leader.md)). The four still proceed without the commit, but the fifth archives it and reports the loss.

**Tests.** `UnilateralOmissionTest.omitsAMemberThatStopsAfterTheOthersTookItsEntryAsTheirFloor` failed without the fix.
`readmitsAMemberIfOnlyAnEmptyMemberLoweredItsFloor` covers the empty member.

**Script.** It exits with 0: the archive has `loss-proven`, and submissions get 503.

**Cost, by reading.** If the fifth's later entry was never confirmed, it now returns `DEGRADED`, as it does without the brief start. If it
returns after one of the four has passed its 10 s timeout but while two others have not, those wait for an entry that is now archived.
The cluster then stops until all coordinators restart or an operator runs `cluster recover --accept-data-loss`.
`UnilateralOmissionTest.supportsACandidateIfTheFormerLeaderReturnsAfterOneMemberOmittedIt` shows that stall in the vote gates, and was expected to fail.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
