# Bug 179: the workers' old export is read before the client's has a part

**Found by** a model tester of the fixes of the wait for input.

**Symptom.** The job succeeded on the workers' 100 old rows in place of the client's 1,000.

**Cause.** The offer had the time of the client's newest part, which was old or absent.

**Fix.** It also covers the directory's modification time, which removing the marker updates. A client that has no such directory still cannot be told from one without access to the input.

**Tests.** `OfferListerTest.offersTheTimeOfAnExportDirectoryWithoutParts` failed with the fix disabled. The tester's script exits with 0, also with `--empty`.

**Cost.** An unrelated, newer directory at the client's path keeps the job waiting.
