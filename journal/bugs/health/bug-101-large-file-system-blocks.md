# Bug 101: A file system with large blocks runs no job

Found by the model tester of the replica fixes.

## Symptom

On XFS with 16 KiB blocks every disk probe failed, so no worker could store a block.

## Cause

The probe aligned direct I/O to 4 KiB, and the JDK requires the block size of the file system.

## Fix

`ProbeFile` aligns to the block size up to 128 KiB, and uses the page cache beyond that.

## Tests

`ProbeFileTest.writesWholeBlocksOfTheFileSystem` fails when the alignment is fixed at 4 KiB. The script exits with 0 on real XFS.
ZFS and NFS were not run.

## Cost

A probe writes up to 128 KiB instead of 4 KiB.
