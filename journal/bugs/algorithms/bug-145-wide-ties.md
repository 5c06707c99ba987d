# Bug 145: 1,200 one-hot columns still take minutes

**Found by** a model tester of the inputs, in the check of the fixes of bugs 36 and 67.

**Symptom.** The job took 156 CPU seconds, against 18 for 800 columns.

**Cause.** In that many dimensions a full batch has fewer rows than the vectorized exact scan required, so each tied row went to the tree, which prunes nothing there.

**Fix.** A full batch always uses the scan, and a guarded batch of Ward merging has at least 16 rows.

**Failed attempt.** The larger batches alone changed nothing: 167 CPU seconds.

**Tests.** No test, because the scan and the tree give equal results and tests assert no speed. The tester's script exits with 0: 53 CPU seconds, against 22 for random rows.

**Cost.** None.
