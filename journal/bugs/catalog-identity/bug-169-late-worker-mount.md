# Bug 169: A late mount gives a worker's real directory the wrong catalog id

Found by a model tester of the coordinators' recovery.

## Symptom

All nodes started on unmounted directories, and the workers' disks were mounted while they ran. Back on the real disks every
worker was rejected, and `cluster recover` deleted the results.

## Cause

A worker wrote `catalog-id` by path. By reading, it also created, read and deleted block files by path, in a directory that its
state did not describe.

## Fix

`DirectoryGuard` remembers the device and inode of `identity`. A worker checks them before it replaces `catalog-id` or opens or
deletes a block file, and exits within a second of a change. An absent directory still counts as
[temporary](../replicas/bug-119-absent-directory.md).

Access through `/proc/self/fd` was rejected, because error messages would name unusable paths, and a worker would stay on a
detached disk. So a mount between a check and the next system call is not caught.

## Tests

`CatalogHistoryTest.aWorkerStopsAndKeepsADirectoryThatReplacesItsOwn` and `BlockDirectoryTest` failed before the fix. The script
exits with 0.

## Cost

One `stat` per opened or deleted file, whose time was not measured, and one thread. A disk that returns as another device needs a
restart, which systemd performs.
