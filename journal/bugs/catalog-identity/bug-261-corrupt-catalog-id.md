# Bug 261: a flipped bit in one worker's `catalog-id` stops the cluster

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** A worker restarted with one changed digit in that file. No job ran, submissions got 503, and the named recovery ended the unfinished job.

**Cause.** The file had no checksum, and the leader took the higher version for a change that it had lost.

**Fix.** The file ends with a CRC-32C. A worker whose file does not match refuses to start, and names the remedy.

**Test.** `CatalogPositionFileTest.readsNoOtherPositionFromAFileWithAFlippedBit` flips every bit, and failed without the fix.

**Script.** It waits for a registration that no longer happens. In a copy that waits for the worker's exit, the job succeeds.

**Cost.** That worker stays down until an operator copies the file. No earlier release has the file.
