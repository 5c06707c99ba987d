# Bug 263: A worker is drained while a mount hides its last replica

**Found by** a model tester.

**Symptom.** `blocks` became an empty mount point while the other two holders of a result were down. The worker became `DRAINED` although nothing was copied.

**Cause.** Since [bug 223](bug-223-deleted-replica-drain.md), a file counted as deleted if it was absent while any directory had that path.

**Fix.** A scan or a deletion confirms an absence only in the directory that the worker opened at its start, as identified by device and inode.

**Cost.** After `blocks` is replaced for good under a running worker, the old files are charged, and can delay a drain, until that worker restarts.

**Test.** `FileErrorTest.listsAFileAsUnreadableWhileAnotherDirectoryHidesIt` failed without the fix. The tester's script exits with 0.
