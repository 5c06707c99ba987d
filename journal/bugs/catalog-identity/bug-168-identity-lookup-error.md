# Bug 168: A lookup error replaces the identity of a data directory

Suspected in a model's review of the code, and shown by another model on real processes.

## Symptom

A worker started on another worker's directory while the lookup of `identity` gave EIO. It overwrote the file and ran.

## Cause

`Files.exists` returns false for any error.

## Fix

Only proven absence creates the identity. The same holds now for the directory that `--restore` creates, and for the rollback of a
snapshot installation; those two were only read.

## Tests

`DataDirectoryTest.keepsAnIdentityWhoseLookupFails` failed before the fix. The real worker now exits and leaves the file
unchanged.

## Cost

None.
