# Bug 104: `winnow result` and Python overwrite their job's input

**Found by** a model tester of the clients, in the first check of the fixes of bugs 4, 5 and 32.

**Symptom.** A download to the job's own input, or beside an input that is named like an extra table, replaced it and exited with 0.

**Cause.** A job's status did not name its input, so only the commands that submit could check.

**Fix.** The status has `input_location`. `result` applies the check of `run`, and Python's `download_tables` refuses a file that the input lists.

**Tests.** `LocalOutputTest.resultRefusesToReplaceTheInputOfItsJob` and a case in `test_tables.py` failed before the fix. The tester's script exits with 0.

**Cost.** One more member in the status. The single-table methods of the libraries still write whichever file they are given.
