# Bug 538: Every local user can read blocks, logs and backups

Found by a model tester.

## Symptom

Under umask 022, another user read the host names of an input with mode 0600 from a block file.

## Cause

Only the systemd unit and `cluster up` restricted the directories.

## Fix

`DataDirectory` sets its directory to 0700 at every start, which also covers existing files. A backup gets 0600 before its first byte. A node that does not own its directory logs a warning and starts.

## Tests

`DataDirectoryTest.deniesOtherUsersAccess`, and an added assertion in `BackupIT`.

## Cost

A program that copies data directories as another user needs the owner's rights.
