# Bug 313: with `--min-records`, empty gzip parts get valid initial centers refused

**Found by** a model tester of the waits for input.

**Symptom.** The only holder of a `worker://` input's rows was down for 15 s, and the other workers had empty gzip parts. A k-means job got `INPUT_MALFORMED` for valid initial centers. 2.0.0 does the same.

**Cause.** `WorkerPartTable.hasData` is true for the 20 bytes of an empty gzip file, so the listing skips the holder. The schema then comes from parts without rows, and `LoadPhase.advanceLoad` throws the side input's mismatch although the listing is unproven.

**Fix.** The inspection reports whether it saw a record. If it saw none and the listing is unproven, `LoadPhase` runs the complete listing before it prepares the side input.

**Test.** `MergedListingTest.matchesTheSideInputOnlyAfterInspectingAPartWithRows` failed first. The tester's script exits with 0.

**Cost.** In that state, malformed centers are reported only after the worker has returned.
