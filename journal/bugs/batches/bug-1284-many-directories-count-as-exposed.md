# Bug 1284: Above 8 directories on a disk, restored parts count as exposed files

**Found by** a model tester of the fix of bug 1157. The fix of bug 903 caused it.

**Symptom.** A disk with hourly partitions was lost, and its parts were restored. `--retry-failed` refused the complete input with `INPUT_INCOMPLETE`.

**Cause.** `DiskParts` kept the oldest change time of 8 directories, and merged the others. The merged time was that of a part which the earlier job read, but passed for that of a file which the mount had hidden.

**Fix.** A mount hides only what is below it. A replacement's listing gets the hashes of the disks that its request id has read, and reports the oldest part at or below each, by its location and its real path. The summary of directories is deleted.
A checksum of the parts that predate the earlier listing was rejected, because it needs that listing's time for each worker, and changes with any correction of an intact part.

**Tests.** `DiskChangesTest.findsNoExposedFileAmongManyDirectoriesOfAnIntactDisk`, `DiskInspectorTest.reportsThePartsInPlaceOfAnEarlierDisk` and `InputMonitorTest.namesTheDisksOfTheReplacedJobToTheDriver`.
On real processes, the three restored inputs are accepted, and exposed files are still refused.

**Cost.** A replacement's listing request has one hash per distinct mount point, and the worker hashes the ancestors of each part. A first submission has neither cost.
