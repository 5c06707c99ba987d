# Bug 170: A paused worker deletes a later job's table in S3

**Found by** a model tester.

**Symptom.** A worker was paused during an export, which a duplicate attempt finished. When it resumed, it deleted the extra table of a later succeeded job.

**Cause.** Only `If-Match` guarded the deletion. MinIO ignores it, and an equal table has the same entity tag.

**Fix.** Before every DELETE, including a retry, the attempt checks that the upload which it prepares is still open. It repeats a check that took 200 ms or more, because the response may predate a pause. Comparing the entity tag again would not have covered an equal table. The cleanup of a failed export likewise checks that the primary object is unchanged, which has no test.

**Tests.** `StaleExportTest` failed before the fix. The tester's script exits with 0.

**Cost.** One listing of parts per deletion. A pause between the check and the request, or a request that the network delays, can still delete a later table: S3 has no condition on another key.
