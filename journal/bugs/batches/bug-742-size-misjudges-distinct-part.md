# Bug 742: the size misjudges whether a distinct part is lost (partly open)

**Found by** a model tester who reviewed the fix of bug 723.

**Symptom.** With `--worker-parts distinct`, a retry lacked a removed worker's part if another part of that name had grown to exactly its size. A complete input was refused after a change from `verify` to `distinct`.

**Cause.** The hash of the name and size had replaced that of the name.

**Fix.** A distinct part has both hashes.

**Tests.** `PartHashTest`.

**Still open.** A new part with the lost one's name and size passes for it. A complete input is refused if the restored part has another size, if the mode changes from `distinct` to `verify` (bug 751), or if another part of equal name and size has changed. A restored part has another version, so only a checksum of the contents could identify it.
