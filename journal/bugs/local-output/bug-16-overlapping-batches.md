# Bug 16: Overlapping batches delete each other's files

**Found by** the model tester of the clients area.

**Symptom.** The manifest had another batch's digests, or a cancelled batch removed the other's tables.

**Cause.** Nothing locked the directory.

**Fix.** `OutputLock` holds a POSIX lock for the whole batch, and a second batch exits with 1. The holder deletes the lock file and then writes a byte to it, so a process that locks the deleted file opens the path again.

**Tests.** `LocalOutputTest.refusesASecondBatchInTheSameDirectory` failed before the fix. Its scripts exit with 0.

**Cost.** The output's file system must support locks.
