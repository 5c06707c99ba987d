# Bug 300: restarted coordinators briefly forget a rollback

**Found by** a model tester, in the check of the fix of bug 272.

**Symptom.** Coordinators on old copies rejected every worker. After a restart on those copies they confirmed a submission, which was unknown on the right disks. The job was never accepted.

**Cause.** The evidence is only in memory, and a leader serves submissions before a worker has registered.

**Fix.** After a possible rollback, the requests that a loss refuses wait until every known worker has registered, for at most 3 s. A rejected
worker asks every 2 s. Storing the rejection was not chosen: it would miss the first start on the copies, and report a loss after a wrong worker had been stopped.

**Left at the time.** A worker that is down for longer, or that the copy lacks while it lists others, shows the loss too late. Without the timeout, one dead worker would block every submission.

**Tests.** `CatalogHistoryTest.aRestartedCoordinatorDelaysASubmissionUntilTheWorkerShowsALoss` failed before the fix. `ContinuityGuardTest` covers the
timeout. `CatalogHistoryTest.aRestartedCoordinatorReportsALossBeforeTheWorkerRegistersAgain` was expected to fail. The script exits with 0 for 1 and 3 coordinators.

**Cost.** Those requests wait up to 3 s after a restart of a majority or a recovery, if a worker is down or the catalog has none.

**Closed.** Submissions [wait for most workers](../../restart-evidence.md#waiting-for-workers) without a timeout (`CatalogHistoryTest.anOlderCopyConfirmsNoSubmissionBeforeItsWorkerRegisters`).
