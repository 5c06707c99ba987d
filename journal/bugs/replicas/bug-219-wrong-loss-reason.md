# Bug 219: intact but unreadable replicas are reported as absent or corrupt

**Found by** a model developer, from a lead about the fix of [bug 188](bug-188-false-result-loss.md).

**Symptom.** After over 30 s of read errors on every holder, the reason of `RESULT_LOST` changed to "Every replica ... is absent or corrupt; submit the job again".
That happened with and without a coordinator restart. The result returned once the errors ended.

**Cause.** The repair that reports the loss removes these holders from the manifest. Later repairs of a lost result did not ask them.

**Fix.** Every repair of a result with a block without holders asks all workers that are up, even if the loss is already reported.

**Cost.** Each retry for such a result sends one listing request to every worker. The interval grows to 10 minutes.

**Limits.** While such a holder is down, the reason does not name it.

**Test.** `ResultRepairTest.newLeaderNamesTheHoldersThatCannotReadALostBlock` failed without the fix.

**Script.** It exited with 1 before the fix and with 0 after it.

**Second fix.** A model tester saw the wrong reason once more, after the holders had stopped and the leader had changed. The leader cannot know what a silent worker has,
so the reason now says that no worker that answers has an intact replica, and to restore the workers that are down. The manifest still omits such holders, because their files must not count as replicas.
`ResultRepairTest.newLeaderDoesNotCallTheFilesOfStoppedHoldersAbsent` failed before, and also checks that this remedy works.
