# Bug 80: A failed unlink is not retried

Found by the model tester of the durability area.

## Symptom

A deleted job's files stayed on a worker whose unlink calls had failed for 3 s.

## Cause

The store forgot the block first, and only logged the error.

## Fix

`BlockDirectory` remembers the file, and the worker's file scan repeats the deletion.

## Tests

`FileErrorTest.retriesAFailedDeletion` fails with the fix reverted. The script exits with 0.

## Cost

None.
