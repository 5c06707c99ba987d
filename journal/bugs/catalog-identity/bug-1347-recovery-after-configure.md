# Bug 1347: The steps of a recovery fail if a setting changed after the disk snapshots

**Found by** a model tester who followed the manual.

**Symptom.** Every coordinator exited with status 2, and named the value that it expected.

**Cause.** The coordinators compare their files with the settings of the old disks. The fix of bug 1047 had added that step only to a restore.

**Fix.** The steps of a recovery have it too. The check is intended, so no code changed.
