# Bug 706: a replaced coordinator that resumes is adopted again

**Found by** an independent tester of the fix for [549](bug-549-replacement-at-new-address.md).

**Symptom.** A frozen coordinator was replaced at a new address, and later resumed. It elected a leader with a lagging coordinator, and a succeeded job was lost.

**Cause.** One failed poll replaced an address with the one that any process had last announced. One index thus voted in two disjoint majorities.

**Fix.** `PeerAddresses` adopts only a process whose directory started empty and that has no floors, so it has never voted. It does so once per process, and never if the current address has answered since the announcement.
Each Raft request names its sender's address, and only the current address of an index is accepted. So the majority that gives a replacement its floors has already stopped counting the old process, in both directions.

**Rejected.** Adopting any process that has not caught up would also admit the old machine after a reboot.

**Tests.** `PeerAddressesTest`. The scripts of 706 and 549 pass.

**Cost.** A Raft message carries an index and an address. There is no further round trip, and no stored format changes.

## A restart with an outdated list

**Symptom.** A coordinator that restarted with the old list rejected the replacement, and accepted the old process if that still ran.

**Cause.** An adopted address was only in memory.

**Fix.** An adoption has a version and the index's earlier addresses. It is stored in `replaced-peers`, and every Raft request and reply carries it. It overrides a configured address only if that is one of the earlier ones,
so an operator can still move a coordinator with its disk. The version is the wall-clock time, because a count would let a coordinator that had adopted two failed replacements alone outrank the successful one.

**Why the file is not enough.** A coordinator may restart on an old disk, or have been down during the replacement. It needs n/2 + 1 peers for its floors, and one of those has adopted the replacement, so that reply informs it.
It may have probed the old process just before, and that report stayed valid for up to 1.5 s. Floors from it could miss an entry that only this member and the replacement had. `PeerMonitor` therefore drops a report once its index is replaced.

**Rejected.** Trusting the lists that peers announce cannot tell an updated list from an outdated one. An entry in the log arrives only after the floors are taken.

**Tests.** `PeerAddressesTest`, `PeerMonitorTest`, and `CoordinatorReplacementTest` with an intact and an empty disk.

**Cost.** A Raft message has a list that is empty until a replacement. A disk cannot be moved back to a replaced address; that coordinator must start empty.

The fix of [961](bug-961-abandoned-replacement-evicts-original.md) has since replaced adoptions by peers with one that the new process makes itself.
