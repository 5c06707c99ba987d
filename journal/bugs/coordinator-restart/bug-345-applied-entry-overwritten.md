# Bug 345: a fifth coordinator that starts first erases its proof of a loss

**Found by** a model tester, in the check of the [fix of bug 320](bug-320-loss-assessed-once.md).

**Symptom.** Four coordinators restarted without a commit that the fifth had applied. At the next restart the fifth started 4 s before them.
Its loss stayed possible instead of proven, so the cluster did not stop.

**Cause.** A new process applies no entry beyond its snapshot until it has a leader. Its disk probe overwrote the stored applied entry with that position.

**Fix.** The probe writes the later of the applied entry and the one that was stored at the start.

**Test.** `DiskLossTest.keepsTheStoredAppliedEntryWhileARestartedMemberHasAppliedNothing` failed without the fix.

**Script.** It exits with 0: the archive has `loss-proven`, and submissions get 503.

**Cost.** One read of 24 bytes at each start.
