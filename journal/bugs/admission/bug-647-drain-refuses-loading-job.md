# Bug 647: A drain refuses an earlier job that is loading

**Found by** a model tester.

**Symptom.** A job that needed both racks was refused with `INPUT_FRACTION_EXCEEDED` when one was drained before its acceptance.

**Cause.** Plans omitted every draining worker, also those whose drain waits for the job.

**Fix.** Those count for storage, and the job uses them after 3 s without capacity, as an accepted one does.

**Tests.** `ShrinkingClusterTest.drainWaitsForALoadingJobThatNeedsItsWorkers` fails without the fix. The script passes.
