# Bug 843: removed workers hide a later rollback

**Found by** a tester of the second fix for [536](bug-536-submission-without-witnesses.md). It is a limit, and is now documented.

**Symptom.** Three of five workers were down and were removed, and the other two confirmed a job. The coordinator returned to before the removal, and the three started first. The job was gone without an error.

**Cause.** The older catalog counts the removed workers, and they are its majority.

**Why no fix keeps `cluster remove`.** Take a catalog with five workers, and two histories.

1. Three workers stop and are removed, and the other two confirm a job. The coordinators roll back, and only the three start.
2. The whole cluster stops at that catalog. Two workers are lost, and the same three start.

The removed workers were unreachable, and the rollback undid every write of the coordinators. So all disks and messages that the cluster can read are equal. In the second history it must serve, because only a minority is missing. It therefore serves in the first.

To tell them apart, it must hear from a worker that survived the removal. Any single worker can be that survivor, so each restart would wait for all workers, and one dead worker would need an operator.
Waiting only for those that the catalog lists as up is no different, because the catalog can precede the failures. The other choice is to refuse the removal of a majority, and then the loss of the larger zone ends all submissions.

**What the operator can do.** Start a removed worker only while the cluster confirms submissions. The restart's wait has then ended without it. The guarantees, the maintenance page, the runbook and the error of a submission say so.

**Emptied workers** hide a rollback likewise: a reinstalled worker counts toward a restart's majority, but has lost its version. Its disk does not show whether it had stored a later one.
Not counting it would make a restart of three workers, one reinstalled and one dead, wait for an operator.

**Tests.** `removedWorkersDoNotHideALoss` and `emptiedWorkersDoNotHideALoss` of `RollbackSimulationTest` are marked `@ExpectedToFail`.
