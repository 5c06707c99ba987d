# Bug 1153: above 32 mounts, an added or replaced disk refuses a complete input

**Found by** a model tester of the fix of bug 757, which caused it.

**Symptom.** After one of 34 mounts was replaced, or a 35th added, `--retry-failed` reported a lost mount at a path that never was one. A repetition after the loss of one disk got `INPUT_CHANGED`.

**Cause.** All parts had the hash of their group of mounts as the mount's id. Any change altered it, so the old parts of the intact disks passed for exposed files.

**Fix and test.** Those of [bug 1156](bug-1156-mount-group-hides-deletion.md).
