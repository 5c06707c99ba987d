# Bug 144: k-means fails on probabilities near 1e-200

**Found by** a model tester of the inputs, in the check of the fixes of bugs 36 and 67.

**Symptom.** An accepted job on softmax outputs failed with `INPUT_LIMIT_EXCEEDED`, and blamed the coordinate 1.0. Release 2.0.0 gave the right clusters.

**Cause.** A regression of the fix of bug 36, which ended a job for every distance or cost that underflows.

**Fix.** An underflow ends the job only if it changes the result: the scaling caused it, or two distinct centers are that near. `verify` follows the first rule.

**Tests.** `UnderflowTest.acceptsSaturatedProbabilities` failed before the fix. The tester's script and those of bug 36 exit with 0.

**Cost.** A cost below about 1e-240 can be imprecise or 0. Jobs with more centers than classes still failed, which became bug 180.
