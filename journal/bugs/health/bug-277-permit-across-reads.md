# Bug 277: a stalled footer in one bucket blocks wide inputs in another

**Found by** a model tester, in the check of the fix of bug 240.

**Symptom.** While S3 stalled within a footer of 1.6 MB, a job on a 384-column CSV object in a healthy bucket ended with `JOB_TIMEOUT`.

**Cause.** As in bugs 225 and 240, a thread held the `MetadataPermit` during a read. Those fixes covered one read and one kind of store.

**Fix.** Holders read through `MetadataPermit.wrapFile`, which releases the permit for each read. The separate S3 permits are gone.
The fix of bug 240 had rejected that, because stalled threads keep partial metadata on the heap. The largest part is a pandas or Arrow value, which is now copied to the task's off-heap workspace first and decoded without a read.
A stalled Parquet reader keeps the schema and the metadata of up to two row groups, about what it keeps while it reads pages.

**Tests.** Two tests in `MetadataPermitTest` acquire all permits within every read, of a large footer and of wide multiline text. Both timed out without the fix. The first replaces the test of the separate S3 permits.
The scripts of bugs 277 and 240 exit with 0, and so does that of bug 174 with 32 jobs and names of 125 bytes.

**Cost.** Several threads can now parse the schemas of footers over 1 MiB at once. A stalled inspection of wide text keeps its sample without a permit.
