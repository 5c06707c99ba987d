# Bug 164: Two upgraded catalogs are not told apart

Suspected by the model that fixed [bug 7](bug-7-foreign-catalog-deletes-results.md), and shown by another on real processes.

## Symptom

Two catalogs of 2.0.0 had the same credentials and worker ids, as after a missed mount under that release. After the upgrade, the
workers of the first met the coordinator of the second, which had issued higher job ids. They deleted every replica of a result.

## Cause

Both catalogs have id 0. Only their [versions](bug-112-rerun-on-older-copy.md) differ, and a catalog had none until its first
change after the upgrade. After one `cluster configure`, the workers were rejected and kept their files.

## Fix

The first start of a catalog assigns a version, which workers store after their first heartbeat.

## Tests

`CatalogRollbackTest.distinguishesTwoUpgradedCatalogsBeforeTheirFirstChange` failed before the fix. On real processes the result
now survives.

## Cost

A copy of the coordinators from before the upgrade needs `cluster recover`, even if no job has run since.

## Open

The loss still showed when the mix-up was the workers' very first start on 3.0.0 (`ContinuityGuardTest`, expected to fail). An
earlier release's directory does not name its catalog, and looks like that of a worker that was down when the job was deleted.
Three remedies were considered, and none was built. Rejecting such workers would stop ordinary upgrades. Keeping their files would
leave those of deleted jobs. Comparing modification times with the catalog's origin fails for copied directories.

By reading, a recovery or restore accepts every earlier version, and so also those of another upgraded catalog.
