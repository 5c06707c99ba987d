# Bug 331: a concurrent deletion aborts `batch --retry-failed`

**Found by** a model tester who recorded clients' requests.

**Symptom.** The batch exited with 1 and submitted nothing.

**Cause.** It did not expect `JOB_NOT_FOUND` for a job that it had just listed.

**Fix.** That error means that the request id is free, for a deletion and for a detachment.

**Tests.** `JobRemovalTest.retryContinuesIfAListedJobIsDeletedConcurrently` failed first. The tester's script exits with 0.

**Cost.** None.
