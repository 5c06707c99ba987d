# Bug 103: an export deletes its own initial centers

**Found by** a model tester of the clients, in the first check of the fixes of bugs 31 and 32.

**Symptom.** A k-means job with assignments started from its own output key. Its export deleted that object and then failed, so no later night could start.

**Cause.** A regression of the fix of bug 32, which spared the job's inputs only among the obsolete extra tables.

**Fix.** One test for inputs covers every deletion of an export.

**Tests.** `S3ReplacementIT.failedExportKeepsItsOwnInitialCenters` failed before the fix. The tester's script exits with 0.

**Cost.** Such a job's new assignments are beside the old centers between its two completions.
