# Bug 961: an abandoned replacement evicts the original after a partition

**Found by** a model that tested the fix of bug 901, in 3 of 3 runs. It came with the stored replacements of bug 706.

**Symptom.** Among five coordinators, only one that was cut off adopted a replacement. The operator abandoned it and restarted the original, which became `UP`. When the partition healed, all others rejected the original.

**Cause.** The cause is that of bugs 842, 844 and 901 too. Each peer decided alone to adopt a process, with its own clock as the version, and that decision was stored, spread, and excluded the predecessor.
Every fix added a way to revoke or outrank it. By reading, a fast clock on the cut-off peer also let its adoption outrank a later replacement that was complete.

**Fix.** A peer decides nothing. An empty process whose predecessor does not answer is a *candidate*: it is only in memory, excludes nobody, is accepted only while it has no floors, and is dropped when the predecessor answers.
The candidate alone creates the stored replacement, when enough peers have answered for its floors, and then takes those from peers that have stored it. Its version exceeds all that these peers know, so clocks do not order completed replacements.
This deletes provisional entries, the re-adoption of a predecessor, two of the three sort keys, the confirmation by polls, and the call before an adoption.

**Rejected, without building it.** Letting a rejected predecessor drop its floors and announce itself again adds a case, lets a process that has voted start over, and leaves the clocks.

**What remains.** A candidate that dies within the one probe after its confirmation can leave that on a minority. When it spreads, it still outranks the original, and a second replacement whose clock is behind by more than the time between the two.
That coordinator must then be replaced by an empty one. No change is lost. `ReplacementHistoryTest.peersKeepTheOriginalIfAReplacementDiesJustAfterItsConfirmation` is expected to fail.

**Tests.** `CoordinatorReplacementTest.aReplacementThatOnlyAnIsolatedCoordinatorSawDoesNotEvictTheOriginal` fails without the fix. `ReplacementHistoryTest` runs random replacements, clocks, partitions and restarts.

**Cost.** A Raft message has two more flags. The lines of `replaced-peers`, which no release has written, have other fields.
