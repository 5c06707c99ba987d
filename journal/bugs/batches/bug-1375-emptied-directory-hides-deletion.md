# Bug 1375: above 32 mounts, an emptied data directory hides deleted parts

**Found by** a model that read the fix of [bug 1156](bug-1156-mount-group-hides-deletion.md).

**Symptom.** A worker with 34 mounts restarted with an empty data directory, and the only part of one disk was then deleted. The repeated submission returned the result of 3,500 records for an input of 3,400.
It took an input root on the disk of the data directory.

**Cause.** The loss of a data directory exempts the other disks by their entries in the registration. A group of mounts has none, so all of them passed for lost.

**Fix.** The worker reports of each emptied disk whether it is identified and apart from the data directory. If it still has its mount, the loss of that directory does not explain it.
Exempting whole groups was rejected, because a group's directory also has the files of the disk above it.

**Test.** `DiskInspectorTest.attributesNoPartOfAGroupedMountToAnEmptiedDataDirectory`. On real processes, the submission gets `INPUT_CHANGED`.

**Cost.** The check of a replacement still takes such a disk for lost, so it needs the exact `--min-records`, a seal or a new request id.
A removed worker that joins again with a new data directory and the same input disk no longer explains that disk's missing parts either.
