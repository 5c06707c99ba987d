# Bug 327: `max-retained-jobs` deletes a new result before older ones

**Found by** a model tester who recorded clients' requests.

**Symptom.** The result of a long job was deleted a minute after its publication, while four older results stayed.

**Cause.** `JobExpiry` took the surplus in the order of the job ids.

**Fix.** It takes it in the order in which the jobs finished, also for jobs without a result.

**Tests.** `JobExpiryTest` fails without the fix. The tester's script exits with 0.

**Cost.** The leader sorts the jobs in each check.
