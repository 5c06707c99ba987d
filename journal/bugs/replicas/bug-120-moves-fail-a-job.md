# Bug 120: Workers that move to other machines fail an accepted job

Found by the model tester of the replica fixes. The fix of bug 14 introduced it.

## Symptom

Each worker that restarted with another machine id discarded the running round. After 20 of them the job ended with
`DRIVER_FAILED`.

## Cause

The driver stopped, because it could not tell the charges of that worker from those of its former machine.

## Fix

`WorkerState` keeps its share of the ledger and takes it to the new machine. The replicator then checks every block again, so two
replicas on one machine cause a copy.

## Tests

`InputReplicaTest.driverSurvivesRepeatedMovesOfAWorker` fails when a move stops the driver. `WorkerStateTest` covers the charges.
The script exits with 0, with one driver.

## Cost

Four counters per worker and driver.
