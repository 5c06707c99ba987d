# Bug 189: Cutting the largest rack fails accepted jobs

Found by a model tester of capacity and waits.

## Symptom

Of racks with 5, 2 and 2 workers, the first reached only the coordinators. Drivers moved into it, and jobs with a block only in
the other two ended with `INPUT_LOST`.

## Cause

The fix of [bug 59](bug-59-cut-rack.md) selects the side with more workers, but replicas are spread by rack. That of [bug
165](bug-165-cut-and-failover.md) moved a driver only to a side with far more blocks.

## Fix

A driver that lacks a block for 5 s moves beyond the cut if any worker there has a block of its job. If it then waits for three
quarters of `wait-timeout`, it returns. A leader makes these two moves once per partition.

Returning after 5 s of any shortage was tried first, and failed the test of bug 165.

## Tests

`CutRackTest.leavesTheLargestRackIfOnlyTheOthersHaveTheWholeInput` and `returnsToTheLargestRackIfTheOthersCannotRunTheJob` fail
with the fix reverted. The scripts of this bug and of bugs 59 and 165 exit with 0.

## Cost

A job that neither side can run waits almost twice as long before it fails.
