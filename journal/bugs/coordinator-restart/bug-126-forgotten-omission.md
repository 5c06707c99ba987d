# Bug 126: a restart of all five overwrites the fifth log

**Found by** a model tester of the coordinators' recovery.

**Symptom.** After four coordinators had restarted on old logs, the operator restarted all five. The only log with three confirmed jobs was overwritten.

**Cause.** The omission of the fifth was kept in memory.

**Fix.** It is stored, as [bug 114](bug-114-paused-fifth-coordinator.md) describes.

**Test.** `DiskLossTest.preservesTheLogOfALateMemberWithTheOnlyCopyOfCommittedEntries` with `AFTER_A_RESTART_OF_ALL` failed before the fix.

**Script.** It exits with 0.

**Cost.** None beyond that of bug 114.
