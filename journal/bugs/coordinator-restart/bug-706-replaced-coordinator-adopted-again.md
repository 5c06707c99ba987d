# Bug 706: a replaced coordinator that resumes is adopted again

**Found by** an independent tester of the fix for [549](bug-549-replacement-at-new-address.md).

**Symptom.** A frozen coordinator was replaced at a new address, and later resumed. It elected a leader with a lagging coordinator, and a succeeded job was lost.

**Cause.** One failed poll replaced an address with the one that any process had last announced. One index thus voted in two disjoint majorities.

**Fix.** `PeerAddresses` adopts only a process whose directory started empty and that has no floors, so it has never voted. It does so once per process, and never if the current address has answered since the announcement.
Each Raft request names its sender's address, and only the current address of an index is accepted. So the majority that gives a replacement its floors has already stopped counting the old process, in both directions.

**Rejected.** Adopting any process that has not caught up would also admit the old machine after a reboot.

**What remains.** An adopted address is not stored. A coordinator that restarts with the old list rejects the replacement, and accepts the old process if that still runs, until its list is updated.

**Tests.** `PeerAddressesTest`, whose `rejectsAReplacedProcessAfterARestartWithAnOutdatedList` is marked `@ExpectedToFail` and shows what remains. The scripts of 706 and 549 pass.

**Cost.** A Raft message carries an index and an address. There is no further round trip, and no stored format changes.
