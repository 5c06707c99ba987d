# Bug 251: the space of a deleted quarantine counts twice

**Found by** a model tester.

**Symptom.** After `blocks/quarantine` was deleted, a running worker reported 91 MiB free on a disk of 80.

**Cause.** It still added the sizes of those files to the file system's free space.

**Fix.** The periodic scan forgets quarantined files that are absent, unless `blocks` is absent too.

**Test.** `BlockQuarantineTest.forgetsTheFilesThatAnOperatorDeletes` failed without it.
