# Bug 310: four intact coordinators elect no leader

**Found by** a model tester of the catalog. The [fix of bug 15](bug-15-old-minority-disks.md) caused it.

**Symptom.** Four of five coordinators restarted without the fifth. A later restart of the fifth and three others had no leader until
the last one started. If two disks were replaced meanwhile, the cluster needed `cluster recover`.

**Cause.** The fifth archived its log even if the others had all its commits. Its new, empty log counted as a lost disk.

**Fix.** `SupersededLog` archives only a log that shows a possible or proven loss. Otherwise the fifth keeps its log and acknowledges the
omission, as one that was [paused](bug-114-paused-fifth-coordinator.md), or that starts before the others, already did.

**Tests.** `StaleOmissionTest.electsALeaderWithAnOmittedMemberThatHasNoLaterEntry` failed with an empty log without the fix.
`DiskLossTest.reportsNoLossForALateMemberWhoseEntriesTheOthersHave` asserted the archive that is the bug. With the same faults, it now
asserts that there is none, and that the fifth acknowledges the omission and gets every value.

**Scripts.** Both report no bug, and those of bugs 114 and 284 still exit with 0.

**Cost.** None known.

**Left at the time.** A fifth with a later entry than the four had, even an unconfirmed one, still archives its log and counts as empty
until it has copied theirs. `StaleOmissionTest.keepsTheCommonEntriesOfAnOmittedMemberWithAnUnconfirmedEntry` was expected to fail.
Truncating a copy of the log to the common prefix is left to try.

**Closed.** [Restarts without timeouts](../../restart-evidence.md) deleted the omission protocol and its tests.
