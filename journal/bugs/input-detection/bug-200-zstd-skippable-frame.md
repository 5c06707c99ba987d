# Bug 200: a zstd file that starts with a skippable frame is refused

**Found by** the model tester of the inputs area.

**Symptom.** The file was refused as binary or UTF-16.

**Cause.** Only the first of the 16 magic numbers of skippable frames was known.

**Fix.** All 16 identify zstd.

**Tests.** `LocalInputTest.recognizesZstdByAnySkippableFrame` failed first. A cluster reads such a file now.

**Cost.** None.
