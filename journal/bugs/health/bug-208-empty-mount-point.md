# Bug 208: A worker on an empty mount point stays UP

Found by a model tester of the operator's tools.

## Symptom

A running worker's disk was unmounted. It stored no block, yet was not degraded, so jobs on 3 machines waited for a third replica
until their timeout.

## Cause

The disk probe created its file in the empty mount point, and passed.

## Fix

The probe fails while `blocks` is absent, and then writes nothing.

## Tests

`ProbeFileTest.reportsAnEmptyMountPointUntilTheBlocksReturn` failed before the fix. The script exits with 0.

## Cost

One more system call per probe.
