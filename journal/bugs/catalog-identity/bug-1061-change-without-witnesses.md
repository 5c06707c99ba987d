# Bug 1061: a change is reported before any worker has stored it

**Found by** a comparison of `docs/guarantees.md` with the permitted limits. The fix of bug 536 had left it.

**Symptom.** While most witnesses were down, an acceptance, publication or cancellation was reported at once. A rollback could undo it unnoticed, even if only 3 of 20 workers were down.

**Cause.** Only a submission used the other two groups when the witnesses did not respond.

**Fix.** Every report waits for half of any group, or else for every worker that responds within 2 s. If most workers have failed, a restart waits for the others ([843](bug-843-removed-workers-hide-rollback.md)).
So jobs are still accepted and finish without most workers.

**What no fix can detect.** Most workers stop, and the others accept a job. The coordinators roll back to before that outage, and only the stopped workers start. Their disks and the catalog equal those of a cluster that stopped
before the outage and lost a minority, which must serve. The first survivor that returns reveals the loss. A worker that hangs equals one that has stopped.

**Tests.** `RollbackSimulationTest.detectsTheLossOfAChangeThatIsReportedWhileMostWitnessesAreDown`, with 5 and 20 workers.

**Cost.** While most witnesses are down, the first read after a change calls all workers, as a submission does, and waits for half of their fsyncs. Drivers wait for nothing.
