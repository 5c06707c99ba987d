# Bug 184: A worker with an unreadable last replica is reported as drained

**Found by** a model tester.

**Symptom.** Two holders of a result were lost, and the third was drained. One read error made `cluster drain` exit with 0, and removing the worker lost the result.

**Cause.** The worker keeps such a file and reads it again, but its listing omitted it. The leader concluded that the result did not depend on the worker.

**Fix.** The listing names unreadable files; see [bug 188](bug-188-false-result-loss.md). A worker stays `DRAINING` while it has one of a block that no other worker has confirmed.

**Cost.** If the file never becomes readable, the drain ends only when the job is deleted.

**Test.** `ResultRepairTest.drainsAWorkerOnlyAfterItsUnreadableLastReplicaIsCopied` failed without the fix. The tester's script exits with 0.
