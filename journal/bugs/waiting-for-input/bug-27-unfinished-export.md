# Bug 27: An unfinished export is read in part

Found by the model testers of the inputs area; the last three cases below by reading the first fix.

## Symptom

A job succeeded on part of an export, or on a table's obsolete files, in these cases:

1. The export committed just after the listing.
2. An empty S3 page hid `_temporary`.
3. The input was one partition of the export or table.
4. A nested export committed between two pages.
5. An export appended beside the previous `_SUCCESS`.
6. A glob such as `table/day=*` matched a table's partitions.

## Cause

A listing is not atomic, and the marker was looked up after the listing that it vouched for. Only entries at or below the input were examined.

## Fix

- `InputPattern` checks the markers after each scan, and scans until two consecutive scans have the same names. One S3 page of a whole directory without `_temporary` is atomic and needs no repetition. The first fix scanned again only if it had seen `_temporary`, which missed case 4.
- S3 lookups follow continuation tokens, and a denied lookup of `_temporary/` refuses the job.
- The directories above `KEY=VALUE` directories are examined too; see [bug 123](bug-123-committed-partition.md).
- Beside `_temporary`, no part may be newer than the marker, and `_temporary` at most a minute newer, because a late task may recreate it.
- A table's log refuses every directory below it that is read whole.

The Python client applies the same rules.

## Tests

`S3ListingFaultTest`, `InputListingTest` and `test_listing.py`. The Java tests of cases 4 to 6, and the Python tests of 5 and 6, failed with the fix disabled. So did those of cases 1 to 3: the glob case of `neverReturnsTheListingFromBeforeACommit` with a single scan, `followsEmptyTruncatedPages` with one page per lookup, and the partition cases of `refusesInput` and `test_listing.py` without the parent directories. Their three scripts exit with 0. `S3FaultTest.listsDirectoryWithoutPagingThroughItsSiblings` now expects exactly three requests instead of two, for the lookup of `_temporary`.

## Cost

Most listings run twice, which was not measured. An input that gains files during each of five scans is refused. An export without `_temporary` that pauses for two scans still looks complete.
