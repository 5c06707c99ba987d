# Bug 87: a rolling restart after a missed mount overwrites the real catalog

**Found by** a model tester of the operator's tools.

**Symptom.** Three coordinators ran on unmounted directories, and were restarted on their data one at a time. No job remained.

**Cause.** The empty cluster's leader took each real log for a stale suffix of its own.

**Fix.** The log identity of [bug 8](bug-8-disk-from-before-restore.md). The restarted coordinator exits, keeps its log, and tells the
operator to stop all coordinators first.

**Test.** `CatalogHistoryTest.refusesACoordinatorWithAnUnrelatedLogAndChangesNeitherLog`.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** None beyond that of bug 8.
