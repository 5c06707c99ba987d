# Bug 901: a coordinator that missed the confirmation undoes a replacement

**Found by** a tester of the fix for [842](bug-842-abandoned-replacement.md).

**Symptom.** D replaced C, and B was killed just as D became ready. After a full stop, B and C started first. All adopted C and retired D, which had been `UP`. If A had an old disk, a job that A and D had confirmed was lost.

**Cause.** D voted and stored entries up to a second before a poll confirmed it, so B could not tell it from an abandoned replacement. B's later adoption of C then outranked A's confirmation.

**Fix.** When a replacement could take its floors, it first confirms itself and discards its reports. The next probes carry the confirmation, and a peer stores it before it replies.
So every peer that gives floors has retired the predecessor. Entries are ordered by the latest adoption of an empty process, then by the count of retired addresses, and only then by version.
A peer that missed the confirmation can therefore not override it. The poll still confirms, for an adoption that a delayed peer adds later.

**Rejected, without building them.**

- The new order alone. With an old disk on A, only D knows of the confirmation.
- A confirmation just after the floors. That shortens the interval to one probe, but does not close it.

**Tests.** `CoordinatorReplacementTest.aRestartJustAfterAReplacementIsReadyRejectsTheOriginal`, in which the original became ready before the fix, and a case of `PeerAddressesTest` for the order. No test has five coordinators.

**Cost.** One more probe for each replacement, and one more field in `replaced-peers`. A replacement that dies between its confirmation and `UP` can no longer be abandoned for the original's disk:
it must restart, or an empty process must follow it. One that never could take floors, as in 842, still can.

The fix of [961](bug-961-abandoned-replacement-evicts-original.md) has since replaced adoptions by peers with one that the new process makes itself.
