# Bug 201: the workers' old copy of a single file ends the wait

**Found by** a model tester of the latest input and output fixes.

**Symptom.** The client's export had removed the file and its marker. The job succeeded on the workers' 100 old rows in place of 1,000.

**Cause.** Both clients took the absent path for a directory, and reported no unfinished export.

**Fix.** They describe its parent, with `input_absent`. A worker compares its marker with that only if the input is a single file, so an unrelated parent does not delay a directory or glob.

**Tests.** `OfferListerTest.offersTheParentOfAnAbsentInputUntilItExists` and its Python equivalent failed first; `MarkerCheckerTest` has the worker's side. The tester's script exits with 0, also with `--python`.

**Cost.** Bug 202 now applies to single files too.
