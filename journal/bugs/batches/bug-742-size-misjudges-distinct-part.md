# Bug 742: the size misjudges whether a distinct part is lost (open)

**Found by** a model tester who reviewed the fix of bug 723.

**Symptom.** With `--worker-parts distinct`, a retry lacks a removed worker's part if another part of that name has grown to exactly its size. A complete input is refused if the restored part has another size, if another part of equal size has changed, or if the mode has changed.

**Cause.** A job records only the name and size of a part. A restored part has another version, so only a checksum of the contents could identify it.

**Workaround.** Seal the input, or pass its exact `--min-records`.
