# Bug 176: A late mount damages the real Raft log

Found by a model tester of the coordinators' recovery.

## Symptom

Coordinators started on unmounted directories, and their disks were then mounted. After the next election the real logs were
refused as corrupt.

## Cause

Ratis renames segments and replaces its metadata by path.

## Fix

The guard of [bug 169](../catalog-identity/bug-169-late-worker-mount.md) is checked before Ratis sees any request or reply of a peer, and every 50 ms.
The coordinator then exits. A segment that fills, or a snapshot that is due, within those 50 ms can still be written to the other
directory.

## Tests

`CatalogHistoryTest.aCoordinatorStopsIfItsDirectoryIsReplaced` failed before the fix. The script asks for the leader after the
mount, and exited with 2 in one of two runs because the coordinators had exited. A copy that asks before the mount exits with 0,
with and without `--pause`. Only the script covers the check of messages.

## Cost

One `stat` per Raft message, and one thread.
