# Bug 246: `batch` leaves the extra table that `run` wrote for another type

**Found by** a model tester of reruns and outputs.

**Symptom.** `forest.components.csv` stayed beside a batch's new matching.

**Cause.** `batch` moved the tables of another type only if a batch had written them.

**Fix.** Like `run`, it moves every extra table beside an existing primary table to `_previous/`.

**Unchanged.** `download_result` and `downloadResult` write the one file that their caller names. Moving others would break programs that download tables one at a time, as 2.0.0's manual does.

**Tests.** `LocalOutputTest.batchMovesTheExtraTableThatRunWroteForAnotherType` failed first. The tester's script exits with 0 for this variant.

**Cost.** None.
