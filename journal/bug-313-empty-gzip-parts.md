# Bug 313: with `--min-records`, empty gzip parts get valid initial centers refused

**Open.**

**Found by** a model tester of the waits for input.

**Symptom.** The only holder of a `worker://` input's rows was down for 15 s, and the other workers had empty gzip parts. A k-means job got `INPUT_MALFORMED` for valid initial centers. 2.0.0 does the same.

**Cause.** `WorkerPartTable.hasData` is true for the 20 bytes of an empty gzip file, so the listing skips the holder. The schema then comes from parts without rows, and `LoadPhase.advanceLoad` throws the side input's mismatch although the listing is unproven.

**Fix left to try.** Have the inspection report whether it saw a row. If it saw none and the listing is unproven, run the `LOAD_COMPLETE` listing before preparing the side input. Doing that after every failure is shorter, but a worker that stays down would then replace the error for a malformed file with a timeout. Neither was attempted.

**Test.** `MergedListingTest.matchesTheSideInputOnlyAfterInspectingAPartWithRows` is marked `@ExpectedToFail`. The simulator parses no files, so the test shows the cause: the side input is matched after only the empty part was inspected. With a part of 0 bytes it passes. The tester's script exits with 1.
