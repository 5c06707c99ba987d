# Bug 631: a worker with a revoked key fails exports on a busy cluster

**Found by** a model tester.

**Symptom.** Of 48 accepted jobs, 2 or 3 failed with `OUTPUT_NOT_ALLOWED`.

**Cause.** That worker was often the only free one, so it got all three attempts of a task.

**Fix.** A task excludes the workers that S3 has rejected, and fails after 8 distinct ones or all, as a load task does.

**Tests.** `UnreachableStoreTest.exportFindsTheWorkerWithValidCredentials`. The script had 48 of 48 successes.

**Cost.** A denied output takes up to 8 attempts instead of 3.
