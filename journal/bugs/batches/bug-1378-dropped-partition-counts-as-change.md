# Bug 1378: a table's dropped partition counts as a change (open)

**Found by** the model tester of bug 1032.

**Symptom.** After the only partition that `--where` selects was dropped from a Delta table, a repeated request id got `INPUT_CHANGED`, although its input was gone. Dropping an excluded partition had no effect.

**Cause.** A snapshot without a selected file is `INPUT_INCOMPLETE`, which the comparison takes for a change.

**A fix that was undone (e1f69156).** The worker digested such a snapshot as no files, as it does for a directory. A model tester then updated an Iceberg table so that no row matched.
Its files are also pruned by their bounds, so it counted as gone, and the repetition returned the stale result (bug 1425). That is worse than this refusal.

**Not tried.** Counting the table as gone only if no file was pruned by its bounds.

**Test.** `ExcludedPartitionIT.attachesAfterTheSelectedPartitionOfATableIsDropped` is expected to fail.
Its move to that class at first lost a line of its set-up, so it failed too early, which a model tester noticed (1474).
