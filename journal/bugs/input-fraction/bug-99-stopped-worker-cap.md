# Bug 99: Repair forgets the files of a stopped worker

Found by a model tester. Its script no longer exists, so only the test below was run.

## Symptom

A repair copied blocks to a second worker of the machine of a stopped worker, and the two together exceeded the input fraction.

## Cause

A silent worker was charged for what the manifest lists, and the first repair removes it from the manifest.

## Fix

A silent worker that has not been removed is charged for every block of the result.

## Tests

`RepairCapTest.chargesAMachineForTheFilesOfItsStoppedWorker` failed without the fix.

## Cost

A machine with a silent worker takes no replica of a result that exceeds its cap, and only some of one that exceeds half of it. If
no other machine is eligible, the result stays under-replicated until that worker returns or is removed.
