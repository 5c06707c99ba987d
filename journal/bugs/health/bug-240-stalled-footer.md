# Bug 240: a stalled read of a large Parquet footer blocks other wide inputs

**Found by** a model tester, in the check of the fix of bug 225.

**Symptom.** While S3 stalled within a footer of 1.6 MB, a job on a local CSV file of 384 columns ended with `JOB_TIMEOUT`.

**Cause.** A footer of over 1 MiB is streamed while its reader holds the `MetadataPermit`. An inspection of wide text can read under it too.

**Fix.** S3 objects have permits of their own. An attempt that waits for a permit counts as queued, so a holder of another job abandons a hung mount after 5 s instead of 30 s.
Releasing the permit during reads was rejected, because every stalled thread would keep its partial metadata on the heap.

**Tests.** `MetadataPermitTest.readOfALargeS3FooterLeavesThePermitsOfFiles` and `TaskServiceTest.countsAnAttemptThatWaitsForAMetadataPermitAsQueued` timed out without the fix.
The scripts of bugs 225 and 240 exit with 0. A hung mount was not tried on a cluster.

**Cost.** Twice as many threads can analyze metadata. Two workers with 36 MiB of heap ran 32 jobs on the file of bug 174, half of them from S3, without a failure.
A stalled S3 read still delays other wide inputs in S3.
