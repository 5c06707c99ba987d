# Bug 232: repeating an S3 batch deletes the results of a later one

**Found by** a model tester of reruns and outputs.

**Symptom.** A CSV batch was repeated after a Parquet batch on the same prefix. It deleted every Parquet table, and then reported its own as changed.

**Cause.** It deleted the other format before it had checked that its own objects still exist.

**Fix.** It checks first.

**Tests.** `S3ReplacementIT.batchDeletesItsEarlierResultInAnotherFormat` failed first with its new step. The tester's script exits with 0.

**Cost.** One more HEAD request per table.
