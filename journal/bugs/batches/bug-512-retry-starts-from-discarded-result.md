# Bug 512: a retry starts from the result that it discards

**Found by** a model tester.

**Symptom.** With `previous` at the job's own output, a retry published 0 of 194 changes, or changes against a truncated export's result.

**Cause.** The replacement read the side input that the replaced job had overwritten.

**Fix.** `ReplacementChecks` refuses, and names both ways out. A client reports a local file that has the bytes of the result. For S3, a succeeded job has overwritten its key. Whether a running or failed export has done so is decided at the replacement's acceptance, by comparing the two jobs' listings, so no race remains. A result without changes may stand in for `previous`. Reusing the side input was not built, because its blocks are deleted at the publication.

**Tests.** `JobReplacementTest.acceptsNoReplacementThatHasReadTheDiscardedResult` and `ResubmissionIT.retryStartsFromNoResultThatItDiscards`. Both scripts exit with 0.

**Cost.** Correcting such a night needs a copy of the earlier result. A job whose export failed after its commit stays `FAILED`, although the cleanup completes its objects.
