# Bug 549: a replacement at a new address stops three coordinators

**Found by** a model tester, following the manual.

**Symptom.** After one of three coordinators was replaced at a new address, the first restart with the new list ended all service.

**Cause.** No running coordinator knew the new address, so the replacement never caught up. A restarted coordinator needs both peers to have caught up.

**Fix.** Each poll of a peer's description carries the sender's list. `PeerAddresses` switches to the sender's own address once the current one has failed, unless that list has another length or order.
The replacement thus catches up before any restart. The restart protocol identifies members by index, and is unchanged. The address is not stored, because the replacement announces it every second.

**Tests.** `CoordinatorReplacementTest` and `PeerAddressesTest`.

**Cost.** `DescribeNode` has two more components.
