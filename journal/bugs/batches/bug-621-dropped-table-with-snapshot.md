# Bug 621: a dropped table counts as changed under `--snapshot`

**Found by** a model tester.

**Symptom.** A repetition got `INPUT_CHANGED` after the table was dropped or the snapshot vacuumed.

**Cause.** With a snapshot, an absent table is an invalid parameter and an absent file an incomplete input. Both counted as changes.

**Fix.** A fixed snapshot or metadata file is immutable, so one that cannot be listed for such a reason is gone.

**Tests.** `ResubmissionIT.attachesAfterTheTableOfAFixedSnapshotIsDropped`. Both variants of the script exit with 0.

**Cost.** None.
