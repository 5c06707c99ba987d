# Bug 192: A missing log segment blocks the replacement of a coordinator

**Found by** a model tester of the limits, in the check of the fix of bug 65.

**Symptom.** After one closed segment of the running leader was deleted, a replacement stayed `CATCHING_UP`, and the leader logged 65 MB in 70 s.

**Cause.** The disk check read only the segments that it found in the directory.

**Fix.** `LogDirectory` remembers the names of the segments, and checks those from the log's first index on. A missing one is replaced with a snapshot, like a corrupt one. It first gets an empty file, because Ratis's purge deletes each file unconditionally.

**Tests.** `DiskLossTest.replacesMissingSegmentsWithASnapshot` failed without the fix. The tester's script exits with 0.

**Cost.** None.
