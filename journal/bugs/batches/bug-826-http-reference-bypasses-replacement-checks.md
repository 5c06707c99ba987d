# Bug 826: the HTTP reference bypasses the checks of a replacement

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** The reference said to cancel and detach a job, and to submit again. After a worker's removal, that gave a result of 300 of 400 records.

**Cause.** The text described release 4.0.0. A detach frees the request id, which ends its history.

**Fix.** The reference names `replaced_job_id`, and states what a detach ends. A detach itself is unchanged, because programs for release 4.0.0 use it.

A detach frees the id on request, so it equals the new request id that every refusal offers as a remedy.

**Second fix.** An HTTP client that ignored `earlier_results` could start from the result that it discarded. A replacement with a local `previous` or `initial_centers` is now refused unless it has `side_input_result_job_id`, which is empty if the file is no such result.

**Tests.** `JobReplacementTest.rejectsALocalPreviousResultThatTheClientHasNotCompared`. On real processes, the steps that the reference gives are refused with that worker missing.
