# Bug 123: A committed partition is refused beside another export of its table

Found by a model tester of the fix of bug 27.

## Symptom

A partition with its own `_SUCCESS` got `INPUT_INCOMPLETE`, because another export had `_temporary` in the table's root. Release 2.0.0 ran the job.

## Cause

The new check of the directories above a partition ignored the partition's own marker.

## Fix

A `_temporary` above the input is ignored if a nearer directory has a marker that no part is newer than.

## Tests

`S3ListingFaultTest.acceptsAPartitionWithItsOwnMarkerUntilTheTablesExportAddsAPart`, one case of `InputListingTest.selectsParts` and Python's `test_accepts_a_partition_with_its_own_marker` failed without the fix. The script exits with 0.
