# Bugs 556 and 572: waiting readers blocked a rerun or a reload

**Found by** model testers.

**Symptom.** Readers of a lost block filled every slot, and nothing ran until `wait-timeout`.

**Cause.** A reader gave way only if the launch loop had found no worker for a task that was launched before. The loop skipped that check behind a task that had never been launched, and a reload's listing never counted.

**Fix.** Tasks that restore a block (`Task.isRecovery`: reruns, reloads and their listings) are launched first, and only they make a reader give way.
A reader that is cancelled after waiting for `wait-timeout` no longer uses up its task's retries.

**Tests.** `WaitTimeoutTest.waitingReadersGiveWayToTheListingAndTheReruns`. Its first version passed without the fix, because simulated workers keep attempts queued, which also makes a reader give way.
Without the fix it fails at the second loss, so it shows bug 556; the blocked listing has no failing test of its own. The tester's script passes.

**Cost.** Each pass partitions the started tasks, which it already copied.
