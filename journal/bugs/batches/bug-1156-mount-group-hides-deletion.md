# Bug 1156: above 32 mounts, an added disk hides deleted parts

**Found by** a model tester of the fix of bug 757.

**Symptom.** A worker with 34 mounts got an empty 35th, and its parts were then deleted. The repeated submission returned the result of 3,500 records for an input of 100.

**Cause.** A registration merges more than 32 mounts into groups with one hash. Parts were grouped by those, so any change of a member passed for the loss of all.

**Fix.** The worker groups parts by its real mounts. The leader names the job's disks in its request, and the worker reports the current mount of each, even if it has no part left.
The registration only tells that something below a directory has changed.

**Test.** `DiskInspectorTest.distinguishesLostDisksFromEmptiedOnesAmongGroupedMounts`. On real processes, the submission gets `INPUT_CHANGED`.

**Cost.** A listing has one group per mount with parts, no longer at most 32.
