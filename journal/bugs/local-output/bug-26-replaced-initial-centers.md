# Bug 26: A batch replaces centers before another job reads them

**Found by** the model tester of the clients area.

**Symptom.** A job's result depended on which export arrived first.

**Cause.** One job's output was another's `initial_centers`.

**Fix.** That is a usage error, locally and in S3. Deferring the rename was rejected: a later `--retry-failed` of the reader would still get the new centers. A job may start from its own result.

**Tests.** `LocalOutputTest.refusesInitialCentersThatAnotherJobReplaces` failed before the fix. Its scripts exit with 0.

**Cost.** Such a manifest needs a copy of the centers.
