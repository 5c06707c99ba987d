# Bug 114: a paused fifth coordinator loses the only current log

**Found by** a model tester of the coordinators' recovery, who tried to break the fix of [bug 15](bug-15-old-minority-disks.md).

**Symptom.** Four coordinators restarted, two of them on old disks, while the fifth was paused. It resumed as a follower, and their leader overwrote three confirmed jobs.

**Cause.** Only a member without floors looked for its own omission, and the others forgot the omission as soon as it reported floors.

**Fix.** `OmissionTracker` stores each omission with an id. The others exchange no votes or entries with the omitted member, and neither side
counts the other's reports, until it acknowledges that id. It does so only if it has no entry that they lacked, and otherwise exits. Its
acknowledgements are stored too, so a peer that returns with an old omission does not stop it again.

**Tests.** `DiskLossTest.preservesTheLogOfALateMemberWithTheOnlyCopyOfCommittedEntries` failed before the fix after a partition, and after a restart of all five.
`readmitsARunningMemberWithoutOmittedEntriesAndKeepsItsLogAfterwards` covers the harmless case.

**Script.** It exits with 0. In two runs at a load average above 150 it exited with 1: the fifth had exited as promised, but its restart logged
nothing within the script's 10 s. A copy that waited longer saw the archive.

**Cost.** An `omissions` file on the coordinators of such a restart, and the sender's index in every Raft message.
