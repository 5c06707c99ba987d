# Bug 843: removed or emptied workers hide a later rollback

**Found by** a tester of the second fix for [536](bug-536-submission-without-witnesses.md).

**Symptom.** Three of five workers were down and were removed, and the other two confirmed a job. The coordinator returned to before the removal, and the three started first. The job was gone without an error.
A reinstalled worker did the same, because it had lost the version that it had stored.

**Cause.** The older catalog counted workers that could not have the later version.

**Fix.** Four variants leave evidence that the first analysis had missed.

1. **The catalog lists most workers as down.** Only the others can then store a change. A restart derives that group of survivors from the catalog, stores it there, and waits for it ([1182](bug-1182-second-restart-forgets-survivors.md)).
   Workers that announced their shutdown do not count as down here ([1181](bug-1181-shutdown-awaits-last-worker.md)).
2. **A worker was emptied.** The groups record each member's directory id, and change only after a restart's wait, so a second restart still knows it. A worker with another directory does not count while a worker of its group is missing.
   With none missing there is nobody to wait for, so a cluster whose workers were all reinstalled needs no operator. A worker that has joined another catalog is treated alike, but only by the leader that saw it return.
3. **A removed worker still runs.** The rejection of its registration carries the catalog's version, which it stores.
4. **A minority was removed.** The quorum fell at once, to a set that the older majority could avoid. Removed workers now count in a quorum's size until the transition has ended, unless too few workers are up for that.

**What no fix can detect.** Take a catalog with five workers that are up, and two histories.

1. Three workers stop and are removed, and the other two confirm a job. The coordinators roll back to before the three were marked down, and only those start.
2. The whole cluster stops at that catalog. Two workers are lost, and the same three start.

The three received nothing after they stopped, and the rollback undid every write of the coordinators. So all disks that the cluster can read are equal. In the second history it must serve, because only a minority is missing. It therefore serves in the first.
Any worker can be the survivor, so only a wait for all workers would differ, and one dead worker would then block every restart. Refusing to remove a majority would end all submissions with the larger zone. The first survivor that returns reveals the loss.

**Rejected, without building them.** Rejecting an emptied worker until the wait ends needs no stored id, but withholds it from accepted jobs. Using its `DiskChange` would make `cluster confirm-workers` hide a loss.

**Tests.** `RollbackSimulationTest` has a case for each variant, and `onlyASurvivorRevealsARollbackToBeforeTheLossOfMostWorkers` for the limit.

**Cost.** A restart needs the missing workers or `cluster remove` in two more cases: they and the emptied ones are half of a group, or most workers had failed and half of the others are missing.
The groups have a directory id for each worker, and the protocol has one more reply.

## The wait was not visible

Only the error of a submission named the missing workers. The leader's `reason` in the cluster status now does, and the text of `/ready` mentions the wait. Its status stays 200, because a load balancer must pass `cluster remove`.
`CatalogHistoryTest.readinessShowsThatSubmissionsWaitForARegistration` shows it.
