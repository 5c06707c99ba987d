# Bug 64: a coordinator with a full disk causes repeated elections

**Found by** the model tester of the durability area.

**Symptom.** It joined, caused an election, failed to allocate its next segment and was restarted, every 7 s. Each term restarted the workers' timeouts.

**Cause.** A member joined before it knew that it could store an entry.

**Fix.** It writes a file of a segment's size before it contacts any peer, and otherwise exits with the remedy. A coordinator that keeps crashing
for another reason still causes an election each time.

**Test.** `DiskLossTest.contactsNoPeerWithoutRoomForASegment` failed before the fix.

**Script.** It exits with 0, after no election.

**Cost.** A start needs 2 MiB of free space.
