# Bug 1424: A symbolic link that a lost mount exposes passes for a restored part

**Found by** a model tester of the fix of bug 1284, which caused one of its two variants.

**Symptom.** A mount hid an old link to a part. After the mount's loss, `--retry-failed` replaced a result of 300 records with one of 250.

**Cause.** A part counts for the disk of its target, but the check consulted only the disk above the lost one. And if the input was named through a linked directory too, neither the part's location nor its real path was below the lost mount point.

**Fix.** The check consults every disk, unless the recorded mount is still in place. The listing also tests the real path of the link itself.

**Tests.** `DiskChangesTest.findsAnExposedLinkToAnotherDisk` and a case of `DiskInspectorTest.reportsThePartsInPlaceOfAnEarlierDisk` failed without the fix.

**Bug 1453,** found by a model tester of that fix. An intact disk that was mounted below the replaced one, and had gained a part, refused the replacement. The check now skips disks below the lost mount point, whose files it cannot have hidden.
