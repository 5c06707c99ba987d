# Bug 136: A starting worker deletes the older file of a block unverified

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

With two files of one block, the worker deleted the older at its start, also when a page of the newer was corrupt.

## Cause

It assumed that only a power loss leaves two files. An unreadable file that is being replaced does too.

## Fix

The older file stays like an unreadable one. The scan deletes it once the newer one is verified and fsynced, and restores it if
that is discarded.

## Tests

`FileErrorTest.keepsTheOlderFileOfABlockUntilTheNewerOneIsVerified` failed without the fix.

## Cost

The older file stays for about 20 s.
