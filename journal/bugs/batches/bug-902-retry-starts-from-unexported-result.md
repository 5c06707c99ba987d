# Bug 902: a retry starts from the result of a job whose export failed

**Found by** a model tester who reviewed the fix of bug 822.

**Symptom.** An S3 export failed, and `winnow result` wrote the job's result over its `--previous` file. After a correction of the input, `--retry-failed` started from that result and returned a wrong forest.

**Cause.** The Java and Python clients compared a side input with the result of the request id's owner only in the state `SUCCEEDED`. A result is downloadable as soon as it is published.

**Fix.** They compare whenever the status has a result, in the same loop as the `earlier_results`.

**Tests.** `SubmissionEvidenceTest` and `test_retry_names_the_result_of_an_incomplete_export`.

**Limits.** If the owner's result is lost, any changed Parquet file counts as equal to it, as for an earlier result.
