# Bug 119: Files that are briefly absent are forgotten

Found by the model tester of the replica fixes.

## Symptom

Data directories were absent for 15 s, as in a remount. Intact results stayed `RESULT_LOST`, and their files outlived the job.

## Cause

A worker took ENOENT as final, for a read and for a deletion.

## Fix

An absent file that may be durable is treated like an unreadable one: it is no replica, and each scan looks for it. Its size is
released while its directory exists. A deletion from an absent directory is retried.

## Tests

In `FileErrorTest`, `restoresTheFilesOfADirectoryThatWasAbsent`, `retriesADeletionFromADirectoryThatWasAbsent` and
`chargesNoSpaceForAnAbsentFileUntilItReturns` failed without the fix. The script exits with 0.

## Cost

A deleted file costs one failed `open` per scan until it is replaced or its job is deleted.
