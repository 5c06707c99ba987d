# Bug 1342: The manual's command after a restore reads the export of the night before

**Found by** a model tester of the operator's tools.

**Symptom.** The manual said to finish an interrupted night with `--retry-failed --reuse-input`. A job whose export had not started then succeeded with the previous night's. Without the second option, a job whose export had arrived before the restore waited in vain.

**Cause.** After a restore, every earlier marker needed `--reuse-input`, which also accepts markers that are known to be consumed.

**Fix.** A recovery records the submission time of each waiting job that it ends. A later job of that request id takes any unconsumed marker from after that time, as the ended job would have. So `--retry-failed` alone finishes the night, and the manual says so.

**What remains.** A job that the backup lacks still needs the option, because the catalog cannot know which markers the lost jobs consumed. The option keeps its meaning, so the manual says when it is safe.

**Test.** `ConsumedMarkerTest.replacementOfARecoveredJobTakesOnlyAMarkerFromAfterThatJobsSubmission` failed without the fix.
