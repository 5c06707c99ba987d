# Bug 535: an export leaves a mixed result, or loses its manifest

**Found by** earlier reviews, as K5, K22 and K7, and shown by a model tester.

**Symptom.** An output replaced another job's extra table. A copy whose upload was aborted stayed old beside the new primary object. A delayed deletion removed the next `_MANIFEST.json`.

**Cause.** Any existing object could be replaced, the cleanup only logged a warning, and the client deleted without a condition.

**Fix.** The check before the load, and the start of each upload, refuse a key that has a table of a current result with another output, in both directions. The cleanup copies the immutable table on the server. That upload is not logged, but is completed with the logged upload's condition, and only while the primary object is its own. The client deletes with the entity tag that it has read, or with one that matches nothing. A manifest in S3 has a random `run_id`, because a rerun would otherwise write the same tag.

**Tests.** `ExportCleanupTest.replacesNoTableOfAResultWithAnotherOutput`, `rewritesACopyThatLacksAPart`, which replaces a test that expected the old copy, and `S3ReplacementIT.delayedDeletionSparesTheNewManifest`. All three scripts exit with 0. A copy of 140 MiB in three parts was compared on MinIO.

**Cost.** A crash during that copy leaves an upload to the lifecycle rule. A server that ignores conditions, or a client that may not read the manifest, still allows the late deletion.
