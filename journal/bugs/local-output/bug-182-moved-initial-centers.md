# Bug 182: Interrupted renames leave a job's initial centers in `_previous/`

**Found by** a model tester, in the check of the fix of bug 122.

**Symptom.** After SIGTERM during the last renames of `batch` or `download_tables`, the next night was refused for lack of its initial centers.

**Cause.** `batch` moved the centers before it renamed the new ones. Python and `result` did not know that the file was an input.

**Fix.** `batch` copies the centers to `_previous/`. The status names the side input, so Python and `result` leave it in place as `run` does.

**Tests.** `LocalOutputTest.initialCentersStayIfTheRenamesFail` and two cases in `test_tables.py` failed before the fix. Both variants of the tester's script exit with 0.

**Cost.** One copy of the centers, and one more member in the status.
