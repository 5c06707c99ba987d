# Bug 903: a retry drops a part that was itself a mount point

**Found by** a model tester who reviewed the fix of bug 821.

**Symptom.** A bind-mounted `worker://` part was unmounted, and the workers were confirmed. `--retry-failed` then replaced a job of 200 records with one of 100.

**Cause.** The fix of bug 821 assumed that a mount below a directory has none of that directory's own files. If the empty mount point remained, it also passed for the part, because it has the part's name. That second cause is older.

**Fix.** A changed mount point without a listed directory at or below it counts as a lost file of its parent. It explains a missing part only if its name hash is exactly what the parent's sum lacks. Empty files have no name hash.

**Tests.** `DiskChangesTest.refusesAReplacementWithoutAnUnmountedPartFile`, `DiskChangesTest.explainsOnlyTheUnmountedPartFileOfADirectory` and `PartHashTest.omitsAnEmptyFile`.

**Limits.** A mount point that is not empty still passes for a corrected part. A changed directory mount without parts looks like a file mount, so a replacement that lacks a part of its parent needs the exact `--min-records`, a seal or a new request id.
