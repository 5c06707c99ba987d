# Bug 221: An absent input ends with INSUFFICIENT_WORKERS

Suspected by the model tester of the history area, and shown by another model on real processes.

## Symptom

With one of 6 workers killed, 3 of 48 jobs on an absent input ended after a wait for "a worker that is up".

## Cause

The task waited for its last untried worker, which may see the input. The wait did not mention the failures on the others.

## Fix

The wait has the code and message of the last failure, and names the workers that were tried.

## Tests

`SourceScenarioTest.reportsAnAbsentInputAfterItsLastUntriedWorkerDies` failed with the fix disabled. The run on real processes was
not repeated.
