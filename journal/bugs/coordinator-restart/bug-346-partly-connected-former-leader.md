# Bug 346: a partly connected former leader blocks the election of five coordinators

**Found by** a model tester, in the check of the fixes of bugs 318 and 319.

**Symptom.** All five stop while the leader has an entry that no follower has. They start while two of its links are cut, or one link while
another member has an empty disk. No leader is elected, although four are fully connected. In the tester's runs, stopping the former leader ended
the first outage, and healing the link ended the second.

**Cause.** `VoteGate.isSufficient` ignores relayed reports, so the former leader gets no floors. The members that reach it keep its entry
as their floor, and vote for nobody else.

**Not attempted.** Counting relayed reports as sufficient would change the quorum rule that protects commits from old disks. Such a report can
predate the member's own start, and the rule was not shown to be safe with it.

**Test.** `UnilateralOmissionTest.supportsACandidateIfTheFormerLeaderHasTwoCutLinks` was expected to fail. It covers the first variant,
whose script still exits with 1.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
