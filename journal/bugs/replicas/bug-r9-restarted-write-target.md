# A round counts a first replica that a restart has erased

**Found by** a model reviewer, as suspicion 9 of the review of release 4.0.0.

**Symptom.** A worker that had received a remotely written block restarted with an empty disk before the writer reported it. The driver counted that replica. A unit test showed this; it was not run on real processes.

**Cause.** An inventory omits the blocks of open grants, and `GrantTable.registerBlock` did not compare the incarnation.

**Fix.** Such a replica is deleted, and the reply to that deletion restores it if the worker has it.

**Tests.** `BlockTableTest.countsAGrantedBlockOnARestartedWorkerOnlyOnceThatConfirmsIt` fails without the fix.
