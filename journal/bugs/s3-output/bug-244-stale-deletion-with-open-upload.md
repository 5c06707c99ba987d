# Bug 244: A paused worker of a failed export deletes a later job's table

**Found by** a model tester of the clients.

**Symptom.** An export failed in an S3 outage while one of its workers was paused. On MinIO, that worker later deleted the extra table of a succeeded job.

**Cause.** The only fence of a deletion was the export's open upload, which the outage had left open.

**Fix.** Before every DELETE, the worker also compares the object's entity tag and metadata again. The metadata distinguishes an equal table of another result.

**Tests.** `StaleExportTest.attemptWithAnOpenUploadSparesATableThatWasReplacedDuringItsPause` failed before the fix. The tester's script exits with 0, also with `slow-fence`. The other tests of that class now write a primary object too, because only its tables are deleted before a completion.

**Cost.** One HEAD request per deletion.
