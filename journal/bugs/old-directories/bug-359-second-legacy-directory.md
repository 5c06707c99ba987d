# Bug 359: a second directory of another 2.0.0 catalog is accepted

**Found by** a model tester, in the check of the fix of bug 347.

**Symptom.** Two clusters with equal credentials had run job 1 at the same time. An upgraded worker that restarted on the other's directory served its rows in 3 of 8 downloads.

**Cause.** That directory has no upgrade id, and a matching file time outranks the change of the directory.

**Left at the time.** No fix was tried. Rejecting every second directory with old files would also reject a worker's own after a missed mount, which `rejectsASecondDirectoryUnlessTheJobWroteItsFile` requires to pass. A comparison of the replicas before that worker serves them could separate the two.

**Tests.** `LegacyDirectoryCheckTest.rejectsASecondLegacyDirectoryWhoseJobRanAtTheSameTime` was expected to fail.

**Closed.** [Block checksums](../../block-checksums.md) replaced `LegacyDirectoryCheck` and its comparison of file times.
