# Bug 329: the submitting client does not find its detached job

**Found by** a model tester who recorded clients' requests.

**Symptom.** After another client had detached the job, both libraries gave `JOB_NOT_FOUND` for its intact result.

**Cause.** A detached job has no request id, which the fix of bug 23 took for a job of another catalog.

**Fix.** Both clients compare the submission time of such a job.

**Tests.** `WinnowClientTest.recognizesItsDetachedJobByTheSubmissionTime` and its Python equivalent fail without the fix. The tester's script and those of bug 23 exit with 0.

**Cost.** None.
