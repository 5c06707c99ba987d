# Bug 233: An overtaken export deletes the extra table of the job that succeeds

**Found by** a model tester of the clients.

**Symptom.** Two batches wrote one prefix without any fault. For 13 of 90 keys, the succeeded job's components table was missing.

**Cause.** A job without that table deleted any extra table, also that of an unfinished export. A job with the table replaced it, lost the primary table, and deleted its own. The winner checked nothing after its last completion.

**Fix.** The export that completes the primary table owns the name. Before that, it deletes only the tables of the primary object that it replaces. Afterwards `VerifyResult` aborts all other uploads of its extra tables, so that no delayed completion can follow. It then compares the objects, and the driver writes a missing table again.

A check without the abort was rejected, because the loser's completion can arrive after it. A lock object would have cost every job requests and a permission to delete.

**Tests.** The three cases of `S3OutputIT.winnerOfThePrimaryTableKeepsItsExtraTable` failed before the fix. The tester's three scripts exit with 0, and none of 480 keys lacks a table.

**Cost.** One more task with a few small requests per job, and `s3:ListBucketMultipartUploads`. Without that permission, a completion after the check can still replace the table. A table that is written again appears after the primary object.
