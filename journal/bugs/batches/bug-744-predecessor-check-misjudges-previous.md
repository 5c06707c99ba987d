# Bug 744: the check of the predecessors misjudges a previous result

**Found by** a model tester who reviewed the fix of bug 722.

**Symptom.** If a request id was replaced twice and the intermediate job was deleted or had failed, the original command started from the first job's discarded result. Conversely, a `--previous` that no job wrote was refused if it was corrected after a replacement with a copy.

**Cause.** A job knew only its direct predecessor, and clients compare a file only with the result of the job that they replace.

**Fix.** The [history of the request id](../../resubmission.md#the-history-of-a-request-id) has each result and each side input. An S3 output counts whether or not its job read it.

**Tests.** `ReplacementModelTest`, and in `JobReplacementTest`, `rejectsTheOverwrittenSideInputAfterTheDeletionOfAnIntermediateJob` and `rejectsTheOutputOfAnEarlierJobThatHasNotReadIt`. On real processes, the original command succeeded from the discarded result after a deleted and after a cancelled intermediate job, and is now refused in both cases.

**Later.** The catalog does not know where a client writes, so it still misjudged local files. The fix of [bug 822](bug-822-path-misjudges-downloaded-result.md) compares their content.
