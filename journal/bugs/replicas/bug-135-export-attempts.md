# Bug 135: A change of holders resets the driver attempts of an export

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

`RecordReplicas` set the count of attempts to 1. A driver that ends its host also changes the holders, so by reading such an
export would never reach `DRIVER_FAILED`.

## Cause

The record counted as progress of the job.

## Fix

It leaves the count alone. No release has written this record, so no stored log changes its meaning.

## Tests

`ExportLifeCycleTest.aChangeOfHoldersDoesNotResetTheDriverAttempts` failed before the fix.

## Cost

None.
