# Bug 721: a copy of unchanged centers is refused (open)

**Found by** a model tester who reviewed the fix of bug 677.

**Symptom.** A k-means job reproduces its `--initial-centers` byte for byte and overwrites them. A replacement is refused although it names a copy of the file that the job read.

**Cause.** The copy has the bytes of the result. A forest or matching is exempt through its empty table of changes, which k-means lacks.

**Workaround.** `winnow delete` the job, or use a new request id.

**Test.** `ResubmissionIT.retryAcceptsACopyOfInitialCentersThatTheJobReproduced` is marked `@ExpectedToFail`.
