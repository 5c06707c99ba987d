# Bug 154: Python's `parameter` discards `parameters`

**Found by** the model tester of the clients area, as a lead.

**Symptom.** On a real cluster, a forest with `parameters={"max_weight": 0}` had 49 edges instead of none once `parameter=` was given too.

**Cause.** Both map to one manifest key, and the later replaced the earlier.

**Fix.** `submit_job` merges them.

**Tests.** `test_merges_both_forms_of_parameters` failed before the fix. The forest on the real cluster is now empty.

**Cost.** None.
