# Bug 280: a deposed leader keeps false evidence of a loss

**Found by** a model's reading of the code around bug 262. It was shown in a unit test only, and is still open.

**Symptom.** A coordinator reports a loss after it has applied the change that it lacked. By reading, if it is elected again within 10 s, no job runs and submissions get 503 until then.

**Cause.** A leader records a worker's evidence before it confirms its leadership, and does not check that evidence again.

**Not tried.** Checking the latest rejected request again in `findEvidence`, in place of the comparison of generations.

**Test.** `ContinuityGuardTest.deposedLeaderForgetsALossOnceItAppliesTheMissingChange` is expected to fail.
