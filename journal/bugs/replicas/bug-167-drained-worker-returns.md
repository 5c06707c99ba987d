# Bug 167: A drained worker returns to DRAINING

Recorded in [a model's earlier check](../../independent-check-3.md), and shown by another model on real processes.

## Symptom

A `DRAINED` worker showed as `DRAINING` while a job ran that had waited for its input during the drain.

## Cause

Such a job counted as depending on any draining worker that stored a byte. A drained worker keeps its files of other jobs'
results.

## Fix

It depends on the worker only if that stores one of its blocks, or while the accepted job's input is not known to be replicated.

## Tests

`InputMonitorTest.drainedWorkerStaysDrainedWhenAWaitingJobStarts` failed before the fix. On real processes, 27 of 43 samples were
`DRAINING` before, and none of 96 after.

## Cost

None. A drained worker still shows as `DRAINING` briefly during some `worker://` jobs, which need its disk until it is removed.
