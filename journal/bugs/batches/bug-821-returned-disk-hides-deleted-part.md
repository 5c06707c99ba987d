# Bug 821: a returned disk hides a deleted part

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** A disk was unmounted and mounted again, or a removed worker joined again with all parts. After a part was deleted, the repeated command returned the old result of 400 records instead of 300.

**Cause.** The fix of bug 757 compared only a worker's total with the parts on its intact disks, so the returned parts made up for the deleted one.

**Fix.** A listing and a worker's reply have the sum of the name hashes in each directory. A loss explains only a directory on the lost disk that has no part left. This also covers a subdirectory that contains the lost mount.
Counts per directory were built first. They found the change, but `--retry-failed` then refused the deletion as a loss, and equal counts do not prove that a lost directory has its parts again.

**Superseded** by the groups per disk of [bug 757](bug-757-deleted-part-beside-lost-disk.md), with which deleting all parts of a returned disk is a change too.

**Tests.** In `DiskChangesTest`, `explainsNoMissingPartOfADiskThatHasReturned`, `explainsOnlyTheWholeDisksOfAWorkerThatHasRejoinedWithAnotherDirectory` and `acceptsAReplacementWithoutAPartOnlyIfItsDiskWasNotLost`.

**Limits.** A replacement that lacks a part of the returned disk needs the exact `--min-records`, a seal or a new request id.
