# Bug 362: after a late mount, the fifth coordinator continues a divergent log

**Found by** a model tester. It is a worse outcome of the remainder of [bug 353](bug-353-empty-directory-acknowledges-omission.md).

**Symptom.** Four coordinators, two of them on old disks, restart without commits that only the fifth has, reuse their term, and confirm new jobs.
The fifth starts on an empty directory. Then all stop and start on their data, the fifth first. All five are `UP` without an archive, but have two catalogs.
Once the fifth is elected, every job that the four confirmed is unknown, and the lost jobs return. Without workers, submissions still got 200. With workers,
three succeeded jobs vanished and submissions got 503. It showed in both runs in which the fifth was elected. The control, with the disk mounted first, passed.

**Cause,** by reading. `SupersededLog.archiveIfOmitted` gets no answers. `OmissionTracker.observePeers` then copies the empty directory's acknowledgement, as
[bug 343](bug-343-new-disk-lacks-acknowledgement.md) requires for a new disk, without comparing the local log with the omission's `latestEntry`.
Equal terms and indexes pass Raft's log matching, so nothing is truncated.

**Left at the time.** No fix was tried. The README's remedy after such a start, to move the real `raft` directory away, follows from reading and was not run.

**Test.** `UnilateralOmissionTest.stopsAnOmittedMemberWithADivergentLogAfterALateMount` was expected to fail: the gate does not stop the fifth member.
Its control without the empty directory, `stopsAnOmittedMemberWithADivergentLog`, passes.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
