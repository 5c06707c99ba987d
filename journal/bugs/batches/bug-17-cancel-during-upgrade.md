# Bug 17: `cancel --request-id` cancels every job

**Found by** the model tester of the operations area.

**Symptom.** On nodes of 1.0.0 the command cancelled unrelated jobs.

**Cause.** That release ignores the `request_id` parameter, and the clients trusted the reply.

**Fix.** Both clients filter the list themselves.

**Tests.** `JobRemovalTest.cancelsOnlyItsOwnBatchIfTheServerIgnoresTheFilter` and its Python counterpart failed before the fix. Its scripts exit with 0.

**Cost.** None.
