# Bug 281: Admission counts retained results as free space

**Found by** the model tester of the replica and admission fixes.

**Symptom.** Two machines had three workers each, and a third had one. A job was accepted with 4 MB free on the third for a result of 16 MB, and failed with `INSUFFICIENT_DISK`.

**Cause.** The leader charged each holder of a result the mean share. The third machine's worker stores whole results, and its excess counted as temporary blocks.

**Fix.** `StoredResult` has the bytes of each holder, which both the check of results and the reservation of disk space use. For an older snapshot they are derived from the manifest.

**Cost.** The catalog takes 8 more bytes per holder of a result. Reading an older snapshot decodes each result's manifest once.

**Test.** `DiskQueueTest.countsEachHoldersOwnShareOfAPublishedResult` failed without the fix.

**Script.** It exits with 0: the job is refused.
