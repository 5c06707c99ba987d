# Bug 269: a batch lists and deletes a table that `run` has moved

**Found by** a model tester, in the check of the fix of bug 234.

**Symptom.** `run` repeated a job without its extra table during the batch, which then listed that table and deleted it from `_previous/`.

**Cause.** An absent table counted as collected by a consumer.

**Fix.** A table that is in `_previous/` with this batch's version gives `OUTPUT_CHANGED`.

**Unchanged.** A Parquet table that was replaced by equal bytes still gives `OUTPUT_CHANGED`. The message is true, and repeating the batch clears it.

**Tests.** `LocalOutputTest.reportsAnExtraTableThatRunMovesBeforeTheBatchEnds` failed first. The script's variants `run` and `python` exit with 0.

**Cost.** None.
