# Bug 71: One lost response aborts `--retry-failed`

**Found by** the model testers of the history and clients areas.

**Symptom.** The batch exited with 1 and submitted nothing.

**Cause.** The retried DELETE got 404 for its own deletion.

**Fix.** Both clients first read the job, which reports an unknown id, and then accept 404 for the DELETE.

**Tests.** `JobRemovalTest.retryContinuesAfterTheResponseToItsDeletionIsLost` and its Python counterpart failed before the fix. Its scripts exit with 0.

**Cost.** One more request per deletion.
