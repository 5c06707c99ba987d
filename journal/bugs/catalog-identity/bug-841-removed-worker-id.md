# Bug 841: a worker with a removed worker's id counts without a transition

**Found by** a tester of the second fix for [536](bug-536-submission-without-witnesses.md).

**Symptom.** Three of four workers were down, and one of them was removed. A new worker with its id and the fourth confirmed a job. After a rollback to before that join, the other two were a majority, and the job was gone without an error.

**Cause.** While most workers are down no transition begins, so the groups kept the removed id, and only its mode excluded it. The registration undid the removal, and the id counted at once.

**Fix.** A registration that undoes a removal deletes the id from the current and the previous groups. The worker then joins like any other.

**Rejected.** Deleting the id at the removal also needs a filter for a transition that was proposed before the removal and is applied after it.

**The same id without a removal.** Such a worker may confirm at once, because every older catalog waits for that id. What it had stored before its disk was emptied is lost, as in a rollback of that worker.

**Tests.** `RollbackSimulationTest.countsAWorkerWithARemovedIdOnlyAfterATransition`.

**Cost.** The transition of an ordinary join. No format changes.
