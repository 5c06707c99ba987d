# Bug 317: a returned job ignores a pending marker check at its deadline

**Open.**

**Found by** a model tester of the waits for input.

**Symptom.** With 1 s per S3 listing, a dated glob beside an earlier marker got `INPUT_INCOMPLETE`, although its export completed 4.6 s before the deadline.

**Cause.** `MarkerChecker.requireParts` assumes parts after 2 s, so the earlier marker releases the job, and the driver returns it. `InputMonitor.checkInput` refuses a returned job at the deadline without a last probe, and ignores a pending one.

**Fix left to try.** Refuse at once only if the driver's listing started after the deadline, and otherwise probe once more. That condition must survive a change of leader, or a stale marker could release the job without end. This was not attempted.

**Test.** `InputMonitorTest.awaitsThePendingProbeOfAReturnedJobAtTheDeadline` is marked `@ExpectedToFail`. It passes with a delay of 1 s. The tester's script was not rerun.
