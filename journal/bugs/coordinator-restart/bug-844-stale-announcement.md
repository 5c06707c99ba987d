# Bug 844: a paused coordinator adopts a dead replacement

**Found by** a tester of the second fix for [706](bug-706-replaced-coordinator-adopted-again.md), which spread the mistake to the other coordinators.

**Symptom.** One of five coordinators was paused just after a replacement had announced itself. That replacement died, and a second one caught up. After the pause, all coordinators returned to the dead address.

**Cause.** A failed poll adopted an announcement of any age, with the present time as its version, even if the poll had gone to an earlier address.

**Fix.** The version is taken when the announcement arrives, and only a failure of the current address counts. An announcement can also wait in a socket's buffer,
so the coordinator first calls the announced process, which must answer and must not have the log yet.

**Rejected.** The sender's clock as the version needs no call. But a replacement whose clock is behind that of its predecessor would be refused.

**Tests.** Two cases of `PeerAddressesTest`.

**Cost.** One call for each adoption.

The fix of [961](bug-961-abandoned-replacement-evicts-original.md) has since replaced adoptions by peers with one that the new process makes itself.
