# Bug 262: the cluster reports a loss for 10 s after its recovery

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** After `cluster recover` had exited with 0, submissions and backups got 503 for 10 s, with the advice to recover again.

**Cause.** A worker that registered while the recovery's entry committed was checked against the old catalog, which restored the evidence of the loss.

**Fix.** Evidence applies only to the generation of the catalog that it was checked against.

**Test.** `ContinuityGuardTest.forgetsALossThatAWorkerShowsAgainWhileItsRecoveryCommits` failed without the fix.

**Script.** It exits with 0.

**Cost.** A restart of a majority also clears the evidence, until the worker's next attempt.
