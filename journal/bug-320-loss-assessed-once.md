# Bug 320: a simultaneous start leaves a real loss unproven (open)

**Found by** a model tester, in the check of the fix of bug 284.

**Symptom.** After the loss of bug 15, all five coordinators started together. In 3 of 5 runs the fifth marked its archive as a possible loss, which makes it `DEGRADED` but does not stop the cluster.

**Cause.** The proof needs all four peers, and is attempted only at the start.

**Not tried.** Assessing a possible loss again when a further peer answers.

**Tests.** `DiskLossTest.provesALossOnceTheLastPeerAnswers` is expected to fail.
