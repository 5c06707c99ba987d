# Bug 232: repeating an S3 batch deletes the results of a later one

**Found by** a model tester of reruns and outputs.

**Symptom.** A CSV batch was repeated after a Parquet batch on the same prefix. It deleted every Parquet table, and then reported its own as changed.

**Cause.** It deleted the other format before it had checked that its own objects still exist.

**Fix.** Checking first was not enough (bugs 270, 350 and 351), so the deletion was [undone](bug-350-format-change-deletes-table.md).

**Tests.** A step that is now `S3ReplacementIT.repeatedBatchKeepsALaterResultInAnotherFormat` failed first. The tester's script exits with 0.

**Cost.** That of bug 350.
