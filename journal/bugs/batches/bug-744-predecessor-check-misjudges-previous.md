# Bug 744: the check of the predecessors misjudges a previous result (open)

**Found by** a model tester who reviewed the fix of bug 722.

**Symptom.** If a request id was replaced twice and the intermediate job is deleted, the original command starts from the first job's discarded result. Conversely, a `--previous` that no job wrote is refused if it was corrected after a replacement with a copy.

**Cause.** A job knows only its direct predecessor, and clients compare a file only with the result of the job that they replace. The link cannot simply skip a deleted job, because it also identifies a repeated submission.

**Test.** `JobReplacementTest.rejectsTheOverwrittenSideInputAfterTheDeletionOfAnIntermediateJob`, expected to fail.
