# Bug 59: Jobs fail whose drivers are in a cut rack

Found by the model tester of the history area.

## Symptom

When one of three racks reached only the coordinators, the accepted jobs whose drivers it hosted failed.

## Cause

The leader avoided a worker only if it missed more than twice as many peers as a typical one. With three equal racks it misses exactly twice as many.

## Fix

The leader also avoids a worker that misses most workers, and more than a typical one.

That alone failed a job that was loaded on one of two equal sides: when a worker of that side died, the driver moved away from all of its input. `InputPartitionTable` keeps such a job on its side.

## Tests

In `CutRackTest`, the cases with three racks failed with `INPUT_LOST` before the first change, and `keepsTheDriverOnTheOnlySideThatHasItsInput` before the second. The script exits with 0.

## Cost

With two unequal sides, new jobs use only the larger one. A new leader does not know on which side a job was loaded, so after a cut, a failover and the loss of a worker, such a job can still wait for its input until the cut ends or the wait times out.
