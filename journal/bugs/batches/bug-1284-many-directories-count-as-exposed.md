# Bug 1284: Above 8 directories on a disk, restored parts count as exposed files (open)

**Found by** a model tester of the fix of bug 1157. The fix of bug 903 caused it, and stays because that bug gave a wrong answer.

**Symptom.** A disk with hourly partitions was lost, and its parts were restored. `--retry-failed` refused the complete input with `INPUT_INCOMPLETE`.

**Cause.** `DiskParts` keeps the oldest change time of 8 directories, and merges the others. The merged time is that of a part which the earlier job read, but passes for that of a file which the mount had hidden.

**Not tried.** The listing could get the earlier listing's time, and report each disk's count and checksum of the parts that are older. That needs no directories.

**Test.** `DiskChangesTest.findsNoExposedFileAmongManyDirectoriesOfAnIntactDisk` is expected to fail.
