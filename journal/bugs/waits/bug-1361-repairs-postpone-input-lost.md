# Bug 1361: Repairs of other blocks postpone `INPUT_LOST`

**Found by** a model that read `Replicator`, and reproduced in the simulation.

**Symptom.** An input block and its source were gone. One of three workers then returned with an empty disk three times per `wait-timeout`, and the job did not end while that continued.

**Cause.** Each copy that a block lacked restarted the wait timeout, whatever the job was waiting for. One loss causes a finite number of copies, so only repeated losses postponed the failure without bound.

**Fix.** Such a copy does not restart a wait for a lost input or result block. The tasks of a reload, their own copies, and every commit still do.

**Cost.** The holders of a lost block have `wait-timeout` to return, as documented, and no longer the duration of the repairs in addition.

**Test.** `WaitTimeoutTest.repairsOfOtherBlocksDoNotRestartTheTimeout` fails without the fix.
