# Bug 134: Repeated checks starve the repairs of newer results

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

A requested repair waited behind the check of all older results, and each new check put those in front again.

## Cause

Repairs started in the order of job ids.

## Fix

Requested repairs start first, and otherwise the result whose last repair is the oldest. A result on its last replica still
precedes both.

## Tests

`ResultRepairTest.repeatedChecksStarveNoRepair` failed before the fix.

## Cost

The leader sorts the waiting repairs.
