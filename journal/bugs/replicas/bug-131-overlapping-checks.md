# Bug 131: A check accepts a repair that began before it

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

A replica disappeared after a repair had read it. A check that started then ended with that repair, and listed nothing.

## Cause

The outcome of any verifying repair cleared the pending result.

## Fix

`ReplicaAudit` counts the starts of checks, and only a repair that began after the latest one clears a result.

## Tests

`ResultRepairTest.checkRepeatsARepairThatBeganBeforeIt` failed before the fix.

## Cost

Overlapping checks end together, after the last one has read everything.
