# Bug 32: Tables of two jobs remain under one name

**Found by** the model tester of the clients area.

**Symptom.** A failed download, a dropped option, another format or a concurrent export left old tables beside new ones.

**Cause.** Each table was replaced by itself, and nothing removed tables that the new result lacked.

**Fix.** The clients stage all tables and rename them under a lock. `ResultExport` uploads all parts before any completion. `ObjectReplacement` then deletes obsolete tables and the old primary object, and after a failure the job's own extra table.

Always deleting the old primary object was rejected: MinIO 2025-01-20 answers a DELETE with a wrong `If-Match` with 204 and deletes the object, so a delayed request could delete the new result. A worker therefore tests the condition on a temporary object. On such a server, and between concurrent jobs, the tables can still differ between two completions. They stay so if S3 also fails the cleanup. S3 has no operation on two keys that would prevent this.

**Tests.** `LocalOutputTest`, `S3ReplacementIT` and `test_tables.py` failed before the fix. Its scripts exit with 0.

**Cost.** A few small requests per table, `s3:DeleteObject` for the workers, the metadata `winnow-primary-digest`, and two new task operations. An export that fails between its completions can leave no primary object; `winnow result` still has the new one.

After the later fixes, `concurrent_exports_mix_tables` exited with 2 in two of four runs, because job 1 ended despite the delayed request. The other two runs exited with 0.

**Left at the time.** In S3, the deletion of a batch's tables in another format lost data and was [undone](bug-350-format-change-deletes-table.md).

**Closed.** Since [the export lease](../../export-lease.md), tables in another format stay by design, and the batch warns about them (`S3ReplacementIT.batchWarnsAboutAnEarlierResultInAnotherFormat`).
