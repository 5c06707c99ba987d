# Bug 568: The id that the vertex table lacks is not named

**Found by** a model tester.

**Symptom.** With string ids and `--pair-weight`, the reason said only "it lacks the source of a record". An IPv4 address was not named either.

**Cause.** The task has only the hash of the name, and no row numbers after `combine pairs`.

**Fix.** An address is formatted directly. For a name, the task returns the hash as its summary, and the round's only reduce task finds it in the dictionary and fails with the name.
Broadcasting the dictionary to all tasks would have cost every healthy job. Without `--pair-weight` the dictionary does not exist yet, so the reason still gives the number of the record.

**Tests.** Three more cases of `DifferentAttributeAlgorithmTest.refusesAnIdThatTheTableLacks`. The script passes.
