# Bug 229: a block of another earlier catalog passes for a replica

**Found by** a model tester.

**Symptom.** One worker restarted on a directory of another 2.0.0 catalog. Its block was served as the real result, passed
`cluster check`, and replaced every true replica in a rolling reinstall.

**Cause.** Both catalogs have id 0 and the same job and block ids, and the catalog has no digest per block.

**Fix.** Until it is bound to a catalog, a worker registers with a sample of its old files, and serves none before it is accepted.
`LegacyDirectoryCheck` accepts it if one was written as its job ended. Otherwise it rejects a second directory of that worker, a file that is
older than its job, and one of another size. Requiring the proof would reject healthy workers with copied directories or only repaired replicas.

**Second fix.** A foreign directory that comes first, and whose files are later and of equal size, looks like such a worker. `VerifyBlock` therefore
returns a checksum of all pages, and `ResultRepair` compares them. If they differ, the block has no holder in the manifest, nothing is copied or deleted, and
`RESULT_LOST` names the workers. A majority does not decide, because several workers can miss their mounts. By reading, true replicas are identical:
block ids are not reused, and copies transfer whole pages. A check of six results of 1.0.0, 2.0.0 and 3.0.0, with a disk replaced under each release, found no difference.

**Left at the time.** Such a directory is still accepted. Its blocks are served until a check or a repair reads two different replicas, which a mere restart does not
cause. A foreign replica is copied if all true holders are down or degraded; the difference is reported when one returns. Only the digest of
a whole table could tell earlier, and computing it in a repair was not tried. Clients that compare it notice.

**Failed attempt.** A build that required the proof rejected the foreign first directory on real processes. It also rejected a healthy worker
whose disk had been replaced under 2.0.0, and one whose directory had been copied without times. All three send a later file with equal ids and
size, so no rule on these registrations separates them.

The restore of a backup of 2.0.0 makes every directory a first one again. A foreign one is then accepted too.
`LegacyDirectoryCheckTest.rejectsAForeignFirstDirectoryAfterRestoringABackupOfAnEarlierRelease` was the expected failure.

**Test.** Three tests of `LegacyDirectoryCheckTest` failed without the check; the fourth was the expected failure. The script exits with 0 for both sizes.
Four tests of `ResultRepairTest` failed without the comparison, and one of `CorruptionTest` with a constant checksum.
`ResultRepairTest.copiesNoForeignReplicaWhileAllOtherHoldersAreDown` was expected to fail.

A copy of the script starts the foreign directory first. Before the second fix, every check passed and the rolling reinstall lost the result. Now two of six
downloads are foreign before the first check, which fails. Downloads then get status 410, all three files stay, and the remedy restores the true result.
The same holds after the restore of a backup of 2.0.0.

**Cost.** Two components in a registration. A worker's own copied directory is rejected after a start on another one, until `catalog-id` is copied into it.
A repair reads a draining worker's replica if fewer than two others are verified. A result with different replicas is unavailable until the operator acts.

**Closed.** [Block checksums](../../block-checksums.md) identify a replica, and `ResultRepairTest.copiesNoForeignReplicaWhileAllOtherHoldersAreDown` passes.
