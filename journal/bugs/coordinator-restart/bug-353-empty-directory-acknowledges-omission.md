# Bug 353: a late mount of the fifth coordinator makes a lost commit silent

**Found by** a model tester, in the check of the fix of bug 320. It is a remainder of [bug 15](bug-15-old-minority-disks.md).

**Symptom.** Four coordinators, two of them on old disks, restart without a commit that only the fifth has. The fifth starts on an empty
directory, and then on its real one. All five are `UP`, and the commit is overwritten without a report.

**Cause.** The empty member acknowledges the omission, and `SupersededLog.archiveIfOmitted` considered only pending ones.

**Fix.** A start also applies the proof of [bug 320](bug-320-loss-assessed-once.md), which counts omissions that this directory has not
acknowledged. That relies on the fix of [bug 343](bug-343-new-disk-lacks-acknowledgement.md): a directory that has received entries since has the acknowledgement.

**Test.** `DiskLossTest.provesALossAfterAStartOnAnEmptyDirectory` failed without the fix.

**Script.** It exits with 0: the archive has `loss-proven`, and submissions get 503.

**Left at the time.** The log is still overwritten if the loss cannot be proven at that start: one of the four does not answer, they last recorded
different restarts, or the fifth had not stored the entry as applied. `reportsAPossibleLossAfterAStartOnAnEmptyDirectory` was expected to fail.
Archiving for any one acknowledged record was rejected by reading, because a member with a replaced disk would report a loss that did not happen.
If the four reuse the term of the lost commits, the log is continued instead, which is worse: [bug 362](bug-362-divergent-log-after-late-mount.md).

**Harness.** The test failed once under load: a request to a stopped member still wrote `log-identity` while `replaceDisk` deleted the directory.
A real process would have exited. `RaftCluster.stopMembers` now interrupts such handlers and waits for them.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
