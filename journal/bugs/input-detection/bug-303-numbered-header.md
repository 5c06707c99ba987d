# Bug 303: the header `node1,node2` becomes an edge

**Found by** a model tester, in the check of the fix of bug 275.

**Symptom.** Above ids such as `node17`, the forest had that extra edge. In a partitioned input, `node2` joined all components. Release 2.0.0 does the same.

**Cause.** A first row with the form of a later one counted as a record, even if it had known names.

**Fix.** Such a row is refused, with both values of `--header`.

**Left at the time.** If the sample also uses one of those names as an id, the row is a record. Refusing it would refuse ordinary files without a header, such as a path from `host1`. `UndetectableInputTest` had the expected failure.

**Tests.** Both cases of `PartitionHeaderTest.refusesKnownNamesThatHaveTheFormOfTheIds` fail without the fix. The tester's script exits with 0, also with `--partitioned`.

**Cost.** A file that starts with the edge `host1,host2` and does not repeat those ids soon needs `--header=false`.

**Closed.** [Strict input](../../sealed-inputs.md) requires `--header` (`UndetectableInputTest.refusesAHeaderWhoseNamesAreIdsInTheRowsBelow`), and without it this is a limit of the detection.
