# Bug 164: Two upgraded catalogs are not told apart

Suspected by the model that fixed [bug 7](../catalog-identity/bug-7-foreign-catalog-deletes-results.md), and shown by another on real processes.

## Symptom

Two catalogs of 2.0.0 had the same credentials and worker ids, as after a missed mount under that release. After the upgrade, the
workers of the first met the coordinator of the second, which had issued higher job ids. They deleted every replica of a result.

## Cause

Both catalogs have id 0. Only their [versions](../catalog-identity/bug-112-rerun-on-older-copy.md) differ, and a catalog had none until its first
change after the upgrade. After one `cluster configure`, the workers were rejected and kept their files.

## Fix

The first start of a catalog assigns a version, which workers store. That left the loss at a worker's very first start on 3.0.0,
when its directory looks like that of a worker that was down during a deletion. Two more changes cover it:

- A file of an earlier release, which its number identifies, is deleted only if the catalog has listed all files of its job as a
  result and then drops it. Every other deletion moves it to a quarantine, from which it returns whenever the catalog may be another.
- An upgraded worker with blocks stores no version until the catalog has confirmed a job in that way, or has changed. It can
  therefore return to its own catalog without a recovery.

Rejecting workers with unknown jobs would stop ordinary upgrades. Comparing modification times fails for copied directories.

## Tests

`CatalogRollbackTest.distinguishesTwoUpgradedCatalogsBeforeTheirFirstChange` failed before the first fix. `BlockQuarantineTest` and
`CatalogPositionFileTest` failed with the later ones disabled. On real processes, a mix-up at the first start deleted all three
replicas before. The result now survives, whether the workers restart or keep running when the right coordinator returns.

## Cost

A copy of the coordinators from before the upgrade needs `cluster recover`, even if no job has run since. The old files of a job
that ran across the upgrade, or was deleted while their worker was down, stay on disk until their space is needed.

## Three remaining losses

The wrong catalog still destroyed results in three ways, which a model first read and then showed on real processes:

| Trigger | Cause | Fix |
|---|---|---|
| It deletes a result with the same job and block ids | Equal ids counted as proof, but every catalog counts from 1 | The file must also have been written as that job ended (`CatalogTags`) |
| It fills the disk | Writes evicted every quarantined file | They evict only the files of a proven tag |
| It is recovered | It accepts all versions, and files from 3.0.0 named no catalog | Their numbers carry a tag of the upgraded catalog |

A modification time only ever permits a deletion, so a copied directory or a wrong clock costs space and no data. A digest was no
option, because the catalog has one per table and none per block. A random catalog id at the upgrade would make a backup of 2.0.0
foreign to the workers that hold its results.

Two expected failures in `ContinuityGuardTest` required the coordinator to reject such a worker. It cannot: the same registrations
come from a worker that was down during a deletion, and from one whose backup of 2.0.0 was restored. Tests in `BlockQuarantineTest`
replace them and require that the files survive. They failed with the tag checks disabled. So did the test of a quarantine that is
deleted by hand, whose space had counted twice.

A worker without a proof keeps its unused old files, and their space, until an operator deletes `blocks/quarantine`.
