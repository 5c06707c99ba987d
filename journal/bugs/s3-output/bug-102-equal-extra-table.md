# Bug 102: a failed export deletes the extra table of the job that overtook it

**Found by** a model tester of the clients, in the first check of the fixes of bugs 31 and 32.

**Symptom.** Two jobs with equal components tables wrote one key. The one that failed with `OUTPUT_CHANGED` deleted the table, and the succeeded job had none.

**Cause.** A regression of the fix of bug 32. Equal content has an equal entity tag, so both completions passed, and the cleanup took the object for its own.

**Fix.** Each object's metadata lists the digests of all tables of its result. The cleanup keeps a table that the present primary object lists.

**Tests.** `S3ReplacementIT.failedExportKeepsAnEqualExtraTableOfTheJobThatOvertookIt` failed before the fix. The tester's script exits with 0.

**Cost.** None. `winnow-result-digests` replaces the unreleased `winnow-primary-digest`.
