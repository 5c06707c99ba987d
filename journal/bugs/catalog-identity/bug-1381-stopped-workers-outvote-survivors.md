# Bug 1381: Stopped workers outvote the survivors of an outage

**Found by** a model tester of the fix of bug 1271, which caused it.

**Symptom.** Of eleven workers, three were stopped and six crashed. After a rollback of the coordinator's disk, those nine confirmed a submission, although a job that the other two had run was lost, as in bug 843.

**Cause.** That fix replaced the group of the workers that were up with the group of those that had not failed. The stopped ones had stored nothing since the outage, and were a majority of it.

**Fix.** A restart waits for both groups.

**Test.** `SurvivorSimulationTest.stoppedWorkersDoNotOutvoteASurvivorThatIsUp` failed without the fix. The scripts of this bug and of bugs 1181, 1182 and 1271 pass.
