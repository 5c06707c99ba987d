# Bug 1003: A forest fails if it has fewer combined pairs than map tasks

**Found by** a model tester's fuzzer, without a fault.

**Symptom.** `msf --pair-weight median` on 2.3M probes of 4 links was accepted, and failed with `INTERNAL_ERROR`.

**Cause.** The forest's map tasks are planned for the rows, but read the combined pairs. Some got no run, and `PassProgram` took each task's partition from its first run.

**Fix.** A pass has at most one map task per record. The other programs accept empty shares.

**Test.** `PairWeightAlgorithmTest.combinesManyRowsIntoFewerPairsThanTasks` covers both graph jobs and their further tables. Its forests fail without the fix, and the tester's script passes with it.
