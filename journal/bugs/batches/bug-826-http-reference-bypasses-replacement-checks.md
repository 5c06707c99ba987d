# Bug 826: the HTTP reference bypasses the checks of a replacement

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** The reference said to cancel and detach a job, and to submit again. After a worker's removal, that gave a result of 300 of 400 records.

**Cause.** The text described release 4.0.0. A detach frees the request id, which ends its history.

**Fix.** The reference names `replaced_job_id`, and states what a detach ends. A detach itself is unchanged, because programs for release 4.0.0 use it.

**Tests.** None for the text. On real processes, the steps that it now gives are refused with that worker missing.
