# Bug 300: restarted coordinators briefly forget a rollback (open)

**Found by** a model tester, in the check of the fix of bug 272.

**Symptom.** Coordinators on old copies rejected every worker. After a restart on those copies they confirmed a submission, which was unknown on the right disks. The job was never accepted.

**Cause.** The evidence is only in memory, and a leader serves submissions before a worker has registered.

**Not tried.** Storing the rejected registration in the data directory. Holding every submission until a worker registers would also delay healthy restarts.

**Tests.** `CatalogHistoryTest.aRestartedCoordinatorReportsALossBeforeTheWorkerRegistersAgain` is expected to fail.
