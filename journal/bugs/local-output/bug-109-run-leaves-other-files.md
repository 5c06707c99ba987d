# Bug 109: `run` leaves files that describe the replaced result

**Found by** a model tester of the clients, in the first check of the fixes of bugs 4, 5 and 32.

**Symptom.** An extra table of another job type, a manifest with the old digest, or the extra table beside a link's target stayed beside the new result.

**Cause.** The download looked only at the tables of its own type, beside the unresolved path.

**Fix.** Both clients move the extra tables of every type, and a manifest that has another digest for the file, beside the path and beside its target.

**Tests.** `LocalOutputTest.runLeavesNoFileThatDescribesTheReplacedResult` and a case in `test_tables.py` failed before the fix. The tester's script exits with 0.

**Cost.** Running one job of a night again with another result moves the night's manifest to `_previous/`.
