# Bug 1326: A waiting job is refused for a part that differs from its seal

**Found by** a model tester of the clients.

**Symptom.** A job with `--input-version` and `--wait-for-input` was refused with `INPUT_MALFORMED` while a part had its final size but not all of its bytes, or was an older part with an invalid row.

**Cause.** The driver compared the checksums only after every load task had succeeded, so a reader's refusal came first.

**Fix.** Before it refuses such a job for its content, the driver checksums every responsive copy of every part (`SealComparison`), because any part may have determined the layout.
A difference or a change returns the job to its wait. Otherwise the reader's refusal stands. The checksum task can now read uploaded chunks.

**Tests.** `SourceScenarioTest.waitsForASealedPartThatIsIncompleteOrDeleted` and `refusesMalformedSealedContentWithoutWaiting`, `SealedInputIT.refusesAnAwaitedExportAsMalformedOnlyIfItEqualsItsSeal`, and the tester's script.

**Cost.** A waiting job reads a malformed export once more before its refusal. While a part stays unparsable, each listing by the workers repeats the reads, with a delay that doubles up to a minute. A client uploads unchanged files only once.
A job that does not wait, or whose seal has no checksums, is still refused with the reader's reason.

**Bug 1443,** found by a model tester of that fix. If a part's only holder was paused or restarted during the comparison, the reader's refusal stood. It now needs a compared copy of every part, and otherwise the job waits again.
`SourceScenarioTest.waitsIfTheOnlyHolderFallsSilentWhileItsSealIsVerified` failed before.
