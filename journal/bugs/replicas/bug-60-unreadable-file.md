# Bug 60: One unreadable file fails a job, or is never repaired

Found by the model tester of the durability area.

## Symptom

An error in opening a shuffle file, or in sending one of its sectors, failed the reduce task until the job ended with
`BLOCK_UNAVAILABLE`. A result's replica with the first error was never replaced.

## Cause

The holder closed the connection without reporting damage. The reader took it for unreachable, and after 2 s the driver used the
block again.

## Fix

An error of `open` makes the replica unreadable, unless the process is out of descriptors. After a failed transfer the holder
reads the requested pages itself, which tells a disk error from a socket error.

## Tests

`FileErrorTest.reportsAFileThatCannotBeOpenedAndRestoresItLater` fails with the fix reverted. Only the script with `--fault
sector` covers the failed transfer. All three scripts exit with 0.

## Cost

A transfer that the reader abandons costs one local read of its pages.
