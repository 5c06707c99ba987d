# Bug 193: An older catalog replaces a backup of 2.0.0

Found by a model tester of the coordinators' recovery.

## Symptom

3.0.0 started on an older copy of the coordinator while the workers were down. `cluster backup` replaced a file of 2.0.0 that had
a later job.

## Cause

[Backups were compared](bug-127-backup-of-older-copy.md) only by version, which such a file lacks.

## Fix

A file without a version is kept if it has a job whose id the catalog never issued, or that finished at another time than in the
catalog, until an operator accepts the loss. Changes of settings are not compared.

## Tests

Both cases of `UnversionedBackupTest.isReplacedByAnOlderCopyOnlyAfterARecovery` failed before the fix. The script exits with 0.

## Cost

The first backup after the upgrade reads the jobs of both files.
