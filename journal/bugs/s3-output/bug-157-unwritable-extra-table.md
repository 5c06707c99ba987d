# Bug 157: A job whose extra table is not writable is accepted

**Found by** the model tester of the security area, as a lead. A script with real processes then showed it.

**Symptom.** With an output root that is the primary table's key, the job ran and then failed with `OUTPUT_NOT_ALLOWED`.

**Cause.** Only the primary table's location was checked before loading.

**Fix.** Every table's location is checked.

**Tests.** `S3ReplacementIT.refusesAJobWhoseExtraTableIsNotWritable` failed before the fix. The script's job is now refused. `S3OutputIT` expects exactly 4 uploads instead of 3.

**Cost.** One more empty upload for each extra table.
