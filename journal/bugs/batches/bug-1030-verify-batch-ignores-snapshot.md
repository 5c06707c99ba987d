# Bug 1030: `verify-batch` reads a later snapshot

**Found by** a model tester.

**Symptom.** After the next commit to a job's table, `verify-batch` reported its right result as `INVALID`.

**Cause.** `_MANIFEST.json` recorded no snapshot, so the check read the current one. The status had none for side tables.

**Fix.** The status has `input.side_snapshot_ids`. The manifest records these and the `snapshot_id`, and `verify-batch` reads each table at its recorded snapshot.

**Test.** `TableVerificationIT`.
