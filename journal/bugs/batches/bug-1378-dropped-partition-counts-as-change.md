# Bug 1378: a table's dropped partition counts as a change

**Found by** the model tester of bug 1032.

**Symptom.** After the only partition that `--where` selects was dropped from a Delta table, a repeated request id got `INPUT_CHANGED`, although its input was gone. Dropping an excluded partition had no effect.

**Cause.** A snapshot without a selected file is `INPUT_INCOMPLETE`, which the comparison takes for a change.

**Fix.** The worker digests such a snapshot as no files, as it does for a directory.

**Test.** `ResubmissionIT.attachesAfterTheSelectedPartitionOfATableIsDropped`.
