# Bug 23: `winnow run` writes another job's result

**Found by** the model testers of the operations and durability areas.

**Symptom.** A job was submitted to coordinators on unmounted directories, and got id 1. After their restart on the real data, the
waiting client downloaded the real job 1 and exited with 0.

**Cause.** Both clients followed the job id alone, and every new catalog counts from 1.

**Fix.** Each client remembers the request id of the jobs that it submits, and compares it in every poll and status, and before it
cancels or deletes. A wait for somebody else's job keeps the request id of its first reply. A mismatch is `JOB_NOT_FOUND`.
Clock-derived first ids would protect plain HTTP callers too, but would change the documented numbering; those callers must compare
`request_id` themselves.

**Tests.** `WinnowClientTest.rejectsJobOfAnotherRequestWithItsId`, and `test_rejects_job_of_another_request_with_its_id` in Python. Without the comparison, both fail because no error is raised.

**Scripts.** Every reproduction of this bug exits with 0, unchanged.

**Cost.** One more request per cancellation, and one map entry per submitted job.
