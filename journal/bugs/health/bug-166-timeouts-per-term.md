# Bug 166: Every leader restarts the timeout of jobs without workers

Suspected in a model's review of the code, and shown by another model on real processes.

## Symptom

No worker was up, and the coordinator restarted every 70 s. A job was still `LOADING` after 291 s, instead of being refused after
2 minutes.

## Cause

The start of the outage was soft state. Also, a leader logged its clock only once a minute, so shorter terms did not advance any
timeout.

## Fix

The leader logs the start and the end of an outage that delays a job. During one, or while a job has a `--timeout`, it logs its
clock 5 s into its term, and then at doubling intervals of up to a minute. Doing so always was tried, and failed
`failoverAndLeaderPauseAppendNoRecord`. Short terms can therefore still postpone retention.

## Tests

Both cases of `MembershipTest.refusesAJobWithoutWorkersDespiteRepeatedFailovers` failed before the fix. The real job is now refused after 184 s.

## Cost

The log has a new record variant, and the snapshot's header a new component.
