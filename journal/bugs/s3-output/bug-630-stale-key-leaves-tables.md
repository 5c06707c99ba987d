# Bug 630: a worker with a revoked key leaves obsolete immutable tables

**Found by** a model tester.

**Symptom.** With one such worker of four, 15 or 16 keys stayed under `_winnow/` instead of 8.

**Cause.** A denied deletion counted as a missing `s3:DeleteObject`, and a denied manifest as absent.

**Fix.** After a denial, the task looks up the primary object. If that is denied too, it fails and moves to another worker.

**Tests.** `ExportCleanupTest.workerWithRevokedCredentialsLeavesTheDeletionsToAnother`. The script exits with 0.

**Cost.** One further request per denial.
