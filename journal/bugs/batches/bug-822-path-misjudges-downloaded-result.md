# Bugs 822 and 824: paths and times misjudge a downloaded result

**Found by** a model tester who reviewed the checks of repeated submissions.

**Symptom.** `--retry-failed` started from the discarded result of an earlier job of its request id. In bug 822, `winnow result` had written it after the last read of that file. In bug 824, the earlier job had read the file through a symbolic link. A file that no job had read passed too.

**Cause.** Clients compared a file only with the result of the job that had the id. For earlier results the catalog guessed from the file's path and the time of its last read.

**Fix.** That guess is deleted. The history keeps each result's digest, a job's status lists them as `earlier_results`, and the Java and Python clients compare the file with each. A corrected file is no longer refused as one that "may have" been overwritten.

**Tests.** `ResubmissionIT.retryRecognizesAnEarlierResultByItsContent`, `ReplacementModelTest`, and `test_retry_names_the_earlier_result_that_a_side_input_contains`.

**Cost.** A CSV file is hashed only if it has a result's size, and is no longer compared with a download. A Parquet file needs one download per result, of at most 65.

**Limits.** See [the history of a request id](../../resubmission.md#the-history-of-a-request-id). Other HTTP clients must compare the files themselves.
