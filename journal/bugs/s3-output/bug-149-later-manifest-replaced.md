# Bug 149: An earlier batch replaces a later batch's manifest in S3

**Found by** a model tester of the clients, in the check of the fix of bug 106.

**Symptom.** A batch that was cancelled or paused ended after its replacement had exited with 0, and left a manifest without any result.

**Cause.** The client kept another manifest only if one of its own objects had been replaced, and only until its first write.

**Fix.** Before every write it reads the manifest, verifies its own objects, compares the two by their content, and writes with `If-Match` or `If-None-Match`. Job ids cannot order the batches, which may come from two clusters.

**Tests.** Both cases of `S3ReplacementIT.earlierBatchThatEndsLastKeepsTheLaterManifest` failed before the fix. `batchReplacesAManifestThatLacksItsResult` covers the opposite order. Both variants of the tester's script, and that of bug 106, exit with 0.

**Cost.** Three more GET requests per batch. The client read 2 MiB of a manifest, and took a larger one for empty until the fix of bug 207.
