# Bug 24: older coordinator data reuses job and block ids

**Found by** the model testers of the operations and leads areas.

**Symptom.** Downloads returned status 200 with the rows of another job, or of another run of the same job.

| Trigger | Cause | Fix |
|---|---|---|
| The upgrade's copy of a 1.0.0 catalog | It has no origin, so its ids skipped by zero | Its ids continue from the milliseconds since 1970 |
| Disk snapshots | A job resumed with an epoch that it had used, and the epoch is part of each block id | After a majority restart, a job's next epoch is at least its age in tenths of a second |
| An interrupted restore | Only the restoring process knew of the restore | The restore is part of the stored `LogIdentity` |
| Going back to 1.0.0 | That release used the newer blocks under its own ids | Data directories have format version 2, which earlier releases refuse |

A fixed step for epochs was rejected, because starting twice from one snapshot would take the same step. The running driver keeps its
epoch, so an ordinary restart interrupts no job. The catalog now grants any higher epoch instead of only the next; earlier leaders
never logged one beyond the next, so replay is unchanged. Like job ids, epochs assume a correct clock.

**Tests.** `CatalogRollbackTest`, `CatalogHistoryTest.completesARestoreThatWasInterruptedBeforeTheFirstElection` and
`DataDirectoryTest.convertsFormatVersion1SoThatEarlierReleasesRefuseIt`.
Each row's fix was disabled in turn, and a test failed: job id 2 was reused, epoch 2 was reused, the interrupted restore elected no leader, and the directory kept version 1.

**Scripts.** `rollback_reuses_ids` and `resumed_job_wrong_download --restore` exit with 0. `pre_upgrade_copy_id_reuse` and the snapshot form of
`resumed_job_wrong_download` exit with 2: they wait for workers that are now rejected, because those have seen changes that the copy lacks.
Copies with the same trigger, which run `cluster recover` at that point, exit with 0. In the first, no id is reused before or after the recovery,
and every download is correct. In the second, all 6 jobs end with `CATALOG_RECOVERED`.

**Cost.** Going back to an earlier release needs copies of the workers' directories too. Job ids have 13 digits after an upgrade from 1.0.0.
