# Bug 229: a block of another earlier catalog passes for a replica

**Found by** a model tester.

**Symptom.** One worker restarted on a directory of another 2.0.0 catalog. Its block was served as the real result, passed
`cluster check`, and replaced every true replica in a rolling reinstall.

**Cause.** Both catalogs have id 0 and the same job and block ids, and the catalog has no digest per block.

**Fix.** Until it is bound to a catalog, a worker registers with a sample of its old files, and serves none before it is accepted.
`LegacyDirectoryCheck` accepts it if one was written as its job ended. Otherwise it rejects a second directory of that worker, a file that is
older than its job, and one of another size. Requiring the proof would reject healthy workers with copied directories or only repaired replicas.

**Open.** A foreign directory that comes first, and whose files are later and of equal size, looks like such a worker. Only the digest of
a whole table could tell, and no replica check computes that. Clients that compare it notice.

**Failed attempt.** A build that required the proof rejected the foreign first directory on real processes. It also rejected a healthy worker
whose disk had been replaced under 2.0.0, and one whose directory had been copied without times. All three send a later file with equal ids and
size, so no rule on these registrations separates them. Comparing contents between replicas, or with the table's digest, was not tried.

The restore of a backup of 2.0.0 makes every directory a first one again. A foreign one then replaced all true replicas on real processes.
`LegacyDirectoryCheckTest.rejectsAForeignFirstDirectoryAfterRestoringABackupOfAnEarlierRelease` is the expected failure.

**Test.** Three tests of `LegacyDirectoryCheckTest` failed without the check; the fourth is the expected failure. The script exits with 0 for both sizes.

**Cost.** Two components in a registration. A worker's own copied directory is rejected after a start on another one, until `catalog-id` is copied into it.
