# Bug 165: A job that loaded during a cut fails after a failover

Suspected by the model that fixed [bug 59](bug-59-cut-rack.md), and shown by another on real processes.

## Symptom

A job loaded on one of two racks that could not reach each other. The leader and the driver's host then died. The next driver ran
in the other rack, and the job ended with `INPUT_LOST` although its input was intact.

## Cause

Only the previous leader knew on which side the job had loaded.

## Fix

A driver reports that it has waited for 5 s for a block that it cannot recompute. If heartbeats show more than twice as many of
the job's blocks beyond the cut as on the driver's side, the leader moves the driver there and keeps it there.

Logging the side was rejected, because a job can load before the leader has noticed the cut.

## Tests

`CutRackTest.returnsTheDriverToItsInputAfterAFailover` failed with `INPUT_LOST` before the fix. On real processes the driver now
moves back and the job succeeds, whether or not the dead worker returns.

## Cost

Progress reports have a new component. Such a job loses over 5 s on the wrong side.
