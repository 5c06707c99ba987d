# Bug 319: healed links make current coordinators exit and report a possible loss

**Open.** Found by a model tester of the catalog. It is a sibling of bug 284.

**Symptom.** Five coordinators with intact disks restart while the links 1-2 and 3-4 are cut. All become `UP`, and a job succeeds. When
the links heal, up to one member of each pair exits with status 1, archives its log and stays `DEGRADED` with a possible loss that did not
happen. Submissions still succeed. The first remedy in the message, a recovery from the archive, would roll the catalog back.

**Cause.** `OmissionTracker.recordOmission` treats a peer as omitted even if only this member cannot reach it. The leader has no such
record and replicates to that peer. `acknowledgeOmission` then takes the leader's new entries for entries that the others lacked.

**Test.** `UnilateralOmissionTest.keepsAllMembersIfCutLinksHealAfterTheLeaderAppended` is expected to fail, and only with an
`IllegalStateException`. It exchanges reports between five `VoteGate`s, without threads or clocks, and showed the message of the exit. Its
control, in which the links heal before the election, passes.

**Remedy.** Delete the `raft.superseded-*` directories. With that step added to the tester's script, both of two runs showed two exits
and two `DEGRADED` members. All five were `UP` 6 s after the step, and both jobs were still in the catalog.

**Left to try.** No fix was attempted. A member could acknowledge an omission once its holder confirms that it has the member's last
entry. Term and index do not prove that, because members that restarted from old disks can reuse both. It needs a digest of the log's
prefix, or the process id of the leader that sent the entry.
