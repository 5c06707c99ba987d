# Bug 125: `cluster check` accepts an exporting result with 2 replicas

Found by the model tester of the replica fixes.

## Symptom

With one of 3 machines down, the check exited with 0 for an `EXPORTING` job, and with 1 for a finished one.

## Cause

The driver limited the replica target to the machines that were up. The leader counts all members.

## Fix

`ReplicaReporter` counts all members too.

## Tests

`ExportReplicaTest.checkListsAResultWithTwoReplicasWhileOneOfThreeMachinesIsDown` failed before the fix. The script exits with 0.

## Cost

Such a check waits a minute before it exits with 1.
