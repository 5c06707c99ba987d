# Bug 562: `batch --input-version` refuses a job on a table

**Found by** a model tester. This is one of that bug's four cases.

**Symptom.** A job with a `snapshot` was refused for its missing `_SUCCESS`, and no manifest key exempted it.

**Cause.** `BatchCommand` gave its token to every job without one.

**Fix.** A job with a `snapshot` does not get it. A table without one is still refused, because nothing shows that its current version is the night's.

**Tests.** The tester's script, and `SealedInputIT.givesTheInputVersionOfABatchToNoJobWithASnapshot`. The remaining refusal is intended ([bug 1025](../waiting-for-input/bug-1025-wait-for-input-refuses-table.md)).

**Cost.** None.
