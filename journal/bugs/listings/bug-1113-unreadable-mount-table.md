# Bug 1113: A failed read of the mount table makes a worker forget its parts

**Found by** a model tester.

**Symptom.** The workers were at their open-file limit for 8 s. A later mount over a listed part then gave a successful forest with 100 of 200 edges.

**Cause.** `MountTable` returned an empty table after any error. `DiskInspector` took that for the loss of every mount, and forgot the directories that it had listed, so the later mount counted as harmless.

**Fix.** Only an absent or forbidden table is empty. After another error the periodic check keeps its snapshot, and a listing fails with `INPUT_UNREADABLE`.

**Test.** `MountTableTest.tellsAFailedReadFromASystemWithoutTheTable`, and the tester's script.
