# Bug 124: A dead disk with under 64 MiB free is never reported

Found by the model tester of the replica fixes.

## Symptom

A file system with 60 MiB free was shut down. Its worker stayed `UP`, and nothing was repaired.

## Cause

The probe ignored every error on a nearly full disk, and took a failed `statvfs` for a full one.

## Fix

It ignores an error only if it can read the free space and then its own file, or the directory if there was no space for the file.

## Tests

`ProbeFileTest.reportsAFullDiskThatFailsToRead` fails without that read. The script exits with 0; its first run ended with a
harness error while the coordinator started.

## Cost

None. A full disk that rejects writes for another reason, and still reads, is not reported; its replicas are readable.
