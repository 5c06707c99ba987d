# Bug 196: files whose unlink failed are not charged against the cap

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** After one worker's disk became read-only, its machine held up to 1,042,946 records against a cap of 860,000.

**Cause.** The worker queued a failed unlink for a retry, and acknowledged the deletion.

**Fix.** These files are reported and charged like those of [bug 187](bug-187-uncharged-unreadable-files.md).

**Limits.** The incomplete file of an aborted writer was still not charged; see [bug 255](bug-255-incomplete-files.md).

**Test.** `FileErrorTest.reportsTheRecordsThatADeletionLeavesUntilTheFileIsGone` failed with the fix disabled.

**Script.** It exits with 0.

**Cost.** A machine's share stays taken until the scan retries the unlink, about every 10 s.
