# Bug 319: healed links make current coordinators exit and report a possible loss

**Found by** a model tester of the catalog. It is a sibling of bug 284.

**Symptom.** Five coordinators with intact disks restart while the links 1-2 and 3-4 are cut. All become `UP`, and a job succeeds. When
the links heal, up to one member of each pair exits with status 1, archives its log and stays `DEGRADED` with a possible loss that did not
happen. Submissions still succeed. The first remedy in the message, a recovery from the archive, would roll the catalog back.

**Cause.** `OmissionTracker.recordOmission` treats a peer as omitted even if only this member cannot reach it. The leader has no such
record and replicates to that peer. `acknowledgeOmission` then takes the leader's new entries for entries that the others lacked.

**Fix.** Each report relays the term, last entry and omissions of the peers that its author reaches. A member that has enough links to be
elected is not omitted, and the floors include its relayed log. A member also acknowledges a relayed omission if it has no later entry. That
covers a member that starts late behind a cut link.

**Tests.** In `UnilateralOmissionTest`, `keepsAllMembersIfCutLinksHealAfterTheLeaderAppended`, `includesTheRelayedLogOfAnUnreachableMemberInItsFloors`
and `acknowledgesAnOmissionWhoseOnlyHolderIsBehindACutLink` failed without the fix.

**Script.** It exits with 0: no coordinator exits, and all five are `UP`.

**Random faults.** A temporary driver of `RaftCluster` ran 182 seeded schedules of stops, restarts and one-way or two-way cuts under writes, with
intact disks and a `MISSING_PEER_TIMEOUT` of 2 s. 150 had five members, and the rest three. All ended with a leader and every confirmed value on
every member, and none with a proven loss. Of the 104 that also ran on the earlier code, 17 ended with a possible loss before the fix, and 2 after it.

**Cost.** A probe's reply has up to four more summaries.

**Left at the time.** An omission whose holder is down or isolated while the omitted member rejoins is not relayed. That is the remainder of
[bug 284](bug-284-stale-omission.md), and by its schedule the cause of one of those two runs. The other was not analyzed.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
