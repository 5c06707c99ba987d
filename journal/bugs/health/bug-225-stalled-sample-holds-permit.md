# Bug 225: A stalled read of wide Parquet blocks other wide inputs

**Found by** a model tester, in the check of the fixes of bugs 174 and 205.

**Symptom.** While S3 stalled the pages of three jobs, a job on a local CSV file of 384 columns ended with `JOB_TIMEOUT`. Release 2.0.0 ran it.

**Cause.** A regression: the sample of bug 205 read pages while the inspection held the `MetadataPermit` of bug 174.

**Fix.** The inspection releases the permit first, as a split does.

**Tests.** `MetadataPermitTest` timed out without the fix. The tester's script and that of bug 174 exit with 0.

**Cost.** The footer stays on the heap without a permit during the sample. By reading, a stall within a footer of over 1 MiB still holds the permit.
