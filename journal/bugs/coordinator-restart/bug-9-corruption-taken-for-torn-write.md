# Bug 9: a flipped bit in the log is taken for a torn write

**Found by** the model tester of the durability area.

**Symptom.** A single coordinator with one flipped bit, or one zeroed sector, in an old entry dropped all later entries. The workers
then deleted the results of the missing jobs.

**Cause.** `SegmentFile` trusted the damaged length, found preallocated zeros within it, and ignored the intact entries that followed.
Ratis reports no error at all for a zeroed header or a length beyond the file. The deletion has the cause of
[bug 15](bug-15-old-minority-disks.md).

**Fix.** The bytes after the last readable entry are always searched for a record with a valid checksum. A record is torn only if it
has a zeroed sector before the next intact record, and if no single flipped bit of its length explains it. Intact entries after a
zeroed sector can be either a torn flush of several entries or damage. A member with peers drops them and catches up. A single
coordinator refuses to start, and prints the command that accepts the loss. A zeroed sector in the very last entry cannot be told from
a torn write.

**Tests.** `LogDirectoryTest.refusesEveryFlippedBitInTheLengthOfAnEntry` and `dropsIntactEntriesOfASingleMemberOnlyOnRequest` fail with the fix disabled: the damaged log opens without an error.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** Each segment is read twice at startup. A single coordinator needs an operator after a power loss that reorders one flush.
