# Bug 742: the size misjudges whether a distinct part is lost

**Found by** a model tester who reviewed the fix of bug 723.

**Symptom.** With `--worker-parts distinct`, a retry lacked a removed worker's part if another part of that name had grown to exactly its size. A complete input was refused after a change from `verify` to `distinct`.

**Cause.** The hash of the name and size had replaced that of the name.

**Fix.** A distinct part has both hashes.

**Tests.** `PartHashTest`.

**Second fix.** A new part with the lost one's name and size still passed for it. The second hash now covers the modification time too, and a name suffices only on the worker that has lost it. The first attempt hashed the whole version, which includes the inode, so a part that was restored with `cp -p` was refused. Only the run on real processes showed that. `JobReplacementTest.identifiesALostDistinctPartByItsWorkerOrByItsVersion` has the cases.

**Cost.** A part that is restored on another worker with a new modification time needs a seal or the exact `--min-records`. Only a checksum of the contents could tell it from a new part.
