# Bug 223: a deleted last replica blocks a drain

**Found by** a model developer, from a lead about the fix of [bug 184](bug-184-unreadable-drain.md).

**Symptom.** Every file of a result was deleted under running workers. A holder that also stored another result was still `DRAINING` after 100 s.
The job reported `RESULT_LOST`, but asked to restore that worker.

**Cause.** A worker keeps looking for an absent file, and its listing named that file as unreadable.

**Fix.** The listing omits a file that a scan has found absent from an existing directory. The files of an absent directory still count as unreadable.

**Cost.** A drain does not wait for a file that was moved out of its directory, although it may be moved back.

**Test.** `FileErrorTest.listsAnAbsentFileAsUnreadableUntilItsAbsenceIsConfirmed` failed without the fix.

**Script.** It exited with 1 before the fix and with 0 after it. That of bug 184 still exits with 0.
