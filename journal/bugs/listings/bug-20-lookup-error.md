# Bug 20: An I/O error counts as absent parts

Found by the model testers of the inputs area.

## Symptom

With EIO on one worker's input disk, a `worker://` job succeeded on 2,000 of 3,000 rows.

## Cause

`Files.exists` and `Files.isDirectory` return false for every error, and the driver takes `INPUT_NOT_FOUND` for a worker without parts.

## Fix

All input code uses `FileLookup`, and Python `_find_metadata`, which report absence only if the error proves it. Any other error gives `INPUT_UNREADABLE`.

## Tests

`LocalInputTest.reportsALookupErrorInsteadOfAbsentParts` and its counterpart in `test_listing.py` use ELOOP, because EIO needs privileges. With the fix disabled, the Java test passed at first, because the check of [bug 141](bug-141-dangling-link.md) refuses the loop with the same code. It now requires the lookup's own error, and both tests fail without the fix. Neither reaches the loss of rows, which only the script shows. The script, which injects EIO, exits with 0.

## Cost

A loop of links in an input refuses the job.
