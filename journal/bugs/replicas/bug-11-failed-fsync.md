# Bug 11: A failed fsync deletes replicas that were already durable

Found by the model tester of the durability area.

## Symptom

After a restart, the first fsyncs of each worker failed. Both holders deleted an intact input block, and the job ended with
`INPUT_LOST`.

## Cause

`BlockSyncer` discarded a file after any failed fsync, although an earlier process may have made it durable.

## Fix

A file from before the restart stays, readable and unconfirmed. Another fsync alone could succeed without writing anything, so the
next request overwrites the file with its own bytes, fsyncs it and verifies it. Meanwhile the driver copies the block elsewhere,
and deletes the unconfirmed replica only through `SurplusDeleter`. Keeping the file unconfirmed for good would have left a cluster
of 2 machines without any way to confirm the block.

## Tests

`FileErrorTest.rewritesARecoveredFileWhoseFsyncFailed` fails with the fix reverted. The script exits with 0.

## Cost

One rewrite of a block per failed fsync.
