# Bug 1152: beside a lost disk, another export attaches to the old result

**Found by** a model tester of the fix of bug 757.

**Symptom.** A worker lost one disk. A directory on another was renamed or relinked to an older export with equal names and other content. The repeated submission returned the old result.

**Cause.** The remaining disks were compared by names, and their content only by change times after the job's start. Neither a directory's rename nor a link changes those.

**Fix.** Each disk's group also sums the sizes, modification times and change times of its parts. Every disk that still has a part must match exactly.

**Test.** `DiskChangesTest.explainsNoOtherFileWithTheSameNameBesideALostDisk`. On real processes, both variants get `INPUT_CHANGED`.
