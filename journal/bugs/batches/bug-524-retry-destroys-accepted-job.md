# Bug 524: `--retry-failed` destroys an accepted job

**Found by** a model tester.

**Symptom.** After its uploaded source was deleted, or a worker lost its disk, a running job was cancelled and deleted with the last copy of its input. Its replacement was then refused.

**Cause.** Each client cancelled and deleted before it submitted. An offer has one failure for all inputs, so one deleted input made all of them look changed. An emptied holder counted as a change too.

**Fix.** The submission has `replaced_job_id`, and `JobTable` moves the request id in the entry that accepts the replacement; see [resubmission.md](../../resubmission.md#replacement-on-the-server). After `INPUT_CHANGED`, a client names its `absent_inputs` and offers the files of the others. Parts on a lost disk are gone.

**Tests.** `JobReplacementTest`, `ResubmissionIT.attachesAfterAnUploadIsDeletedAndStillComparesItsSideInput`, and `test_retry_names_a_deleted_input_before_it_names_the_replaced_job`. All four scripts exit with 0.

**Cost.** Both inputs are on disk until the acceptance; otherwise the replacement is refused with `INSUFFICIENT_DISK`. `SubmitRequest` and `JobOrigin` have two further components each, and `EndReplacement` is a new log record.
