# Bug 1271: A shutdown during an outage forgets the survivors

**Found by** a model tester of the fix of bug 1181, which caused it.

**Symptom.** Three of five workers crashed, and the other two were stopped for a copy of the coordinator's disk. After a rollback to that copy, the three confirmed a submission although a confirmed job was lost, as in bug 843.

**Cause.** `SurvivorTable` did not count a stopped worker as failed, but did not count it as a survivor either. So the group was empty.

**Fix.** Every worker that has not failed is a survivor.

**Test.** `SurvivorSimulationTest.aRestartAwaitsASurvivorThatWasStoppedDuringTheOutage`, and the tester's script.

**Cost.** After most workers have crashed, a restart also waits for more than half of those that were stopped.
