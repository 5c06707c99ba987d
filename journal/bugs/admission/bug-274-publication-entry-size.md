# Bug 274: A publication that repeats the acceptance exceeds a log entry

**Found by** the model tester of the replica and admission fixes.

**Symptom.** With a slow fsync on the coordinators, an accepted k-means job with 1 MB of column names failed with "A log record has 1177043 bytes".

**Cause.** A publication shares its entry with the commits that are in flight. Only its blocks and runs were counted to limit that, but the acceptance and the result each list the column names.

**Fix.** `CommitQueue` measures the encoded entry, and combines commits only up to 500 KB. A larger publication waits for the pending commits.
The same limit applies to an acceptance that shares its entry with rounds. The limit on blocks and runs is gone.

**Cost.** An entry with several commits is encoded once more. A job above the limit waits for up to two more fsyncs.

**Test.** `CommitBatchingTest.doesNotRepeatAnAcceptanceThatFillsAnEntry` failed without the fix.

**Script.** It exits with 0.
