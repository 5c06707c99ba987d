# Bug 1328: The comparison of copies ends the wait for a sealed export

**Found by** a model tester of the clients.

**Symptom.** While one of two holders of a `worker://` part was still receiving it, a waiting job was refused with `INPUT_AMBIGUOUS` or `INPUT_CHANGED`.

**Cause.** The comparison ignored the seal and the wait, and its failures bypassed the conversion in `LoadPhase`.

**Fix.** If copies of a checksummed part differ, or a copy changes, the job waits again. The listing has already refused seals with different checksums, so one of the copies differs from its seal.

**Tests.** `SourceScenarioTest.waitsForACopyThatDiffersFromItsSeal` and `waitsAgainIfASealedCopyChangesDuringItsComparison`, and the tester's script.

**Cost.** Each listing of the waiting job compares the copies again. If only one holder's seal has checksums, differing copies are refused at the end of the wait, and not at once.
