# Bug 14: A moved worker counts as its former machine

Found by the model tester of the durability area.

## Symptom

A worker restarted with its data on another worker's machine. A job was accepted with both replicas there, and the loss of that
machine gave `INPUT_LOST`.

## Cause

A driver bound each worker to a machine's ledger when it first saw the worker's id.

## Fix

A driver stops when a worker's machine id changes, and its successor builds the ledgers from an inventory. Moving the charges of
replicas, quotas and attempts between ledgers would have been a second, rarely run way to do the same.

## Tests

`InputReplicaTest.copiesABlockWhoseHolderMovesToTheMachineOfTheOther` fails with the fix reverted. The script exits with 0.

## Cost

Such a move discards the uncommitted work of every running job.
