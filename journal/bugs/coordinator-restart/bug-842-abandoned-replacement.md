# Bug 842: a replacement that never caught up excludes the intact coordinator

**Found by** a tester of the second fix for [706](bug-706-replaced-coordinator-adopted-again.md), which caused it.

**Symptom.** Two of three coordinators had restarted, so an empty replacement at a new address could not catch up. It was stopped, and all three originals restarted with their disks. They elected no leader.

**Cause.** An adoption was stored and passed on at the announcement, and only an empty process could follow it.

**Fix.** An adoption is provisional until a poll finds that the process has the log, which is when the status shows it `UP`. Only that retires the earlier addresses. ([901](bug-901-unconfirmed-replacement.md) made that earlier.)
Until then a process without floors at an address that is not retired is adopted by the same rule as an empty one: once, and only if the current address has not answered since its announcement.

**Why that is safe.** The predecessor cannot vote before a majority has answered it, and that majority has stopped counting the replacement. If the replacement had stored entries before any poll noticed,
the predecessor is a restart on an old disk, which `RestartProtocol` tolerates. A predecessor that kept running has floors, so it must restart first.

**Rejected, without building them.**

- Storing an adoption only after the replacement has floors. A peer could give it floors, restart, and then form a second majority with the old process.
- Storing it only on peers that have caught up. One coordinator that kept running would still exclude the original, although it cannot give floors alone.

**Tests.** `CoordinatorReplacementTest`, with and without a restart of the other two, and `PeerAddressesTest`.

**Cost.** One more field in a poll and in `replaced-peers`, and one more write of that file for each replacement.

The fix of [961](bug-961-abandoned-replacement-evicts-original.md) has since replaced adoptions by peers with one that the new process makes itself.
