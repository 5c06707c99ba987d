# Bug 122: an interrupted `run` leaves neither result

**Found by** a model tester of the clients, in the first check of the fixes of bugs 4, 5 and 32.

**Symptom.** SIGTERM between the deletion of the old primary table and the last rename left no centers.

**Cause.** A regression of the fix of bug 32, which deleted the earlier tables so that no two jobs' tables would be mixed.

**Fix.** Both clients keep the earlier tables in `_previous/` until all renames are done. The commands leave a job's own initial centers in place.

**Tests.** `LocalOutputTest.runKeepsTheEarlierResultIfItsRenamesFail` and a case in `test_tables.py` failed before the fix. The tester's script exits with 0.

**Cost.** A warm start's new assignments are beside the old centers between two renames.
