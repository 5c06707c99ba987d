# Bug 280: a deposed leader keeps false evidence of a loss

**Found by** a model's reading of the code around bug 262. It was shown in a unit test only.

**Symptom.** A coordinator reports a loss after it has applied the change that it lacked. By reading, if it is elected again within 10 s, no job runs and submissions get 503 until then.

**Cause.** A leader records a worker's evidence before it confirms its leadership, and does not check that evidence again.

**Fix.** The evidence keeps each worker's check, and counts only while one of them still fails.

**Test.** `ContinuityGuardTest.deposedLeaderForgetsALossOnceItAppliesTheMissingChange` fails without the fix. Its first version applied a record that gets no version, so it could not pass.

**Cost.** One registration in memory per rejected worker.
