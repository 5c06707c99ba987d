# Bug 568: `explain` reports a cancelled wait as publishing

Found by a model tester. The bug's other parts are unreported repeats of rounds, which the fix of bug 501 ended, the JSON object of bug 515, and a missing vertex that is not named.

## Symptom

A job that was cancelled while it waited for its export had spent "5.66 s, of which publishing 5.66 s".

## Cause

`JobEntry.explainTime` extended the timeline of every ended job with publishing.

## Fix

Only a job with a result is extended that way. One that never had a driver was queueing, and any other was loading or computing.

## Tests

`JobLifeCycleTest.explainsAJobThatWasCancelledWithoutADriverAsQueueing`. Its script passes.

## Cost

None.
