# Bug 195: A hung disk on the large worker stalls the jobs that are planned for it

**Found by** a model tester of the capacity fixes.

**Symptom.** With the only large worker `DEGRADED`, an accepted job stayed `RUNNING` without `waiting_for`, and so did a later submission.

**Cause.** `Acceptance` and `Replanner` counted degraded workers. An attempt on such a worker counted as running, so nothing reported the wait that starts a new plan.

**Fix.** Both prefer a plan for the healthy workers. `Replanner` also acts once a started task has fitted no healthy worker for 30 s, which covers slow links.
A task that only workers with failing disks can run reports a wait. One on a merely slow worker does not, because that could fail a job that would finish.

**Cost.** A job repeats its rounds even if its large worker is only mildly degraded.

**Tests.** Five cases of `UnusableLargeWorkerTest` failed without the fix. The sixth passed before it, and shows that no plan counts a draining worker. The script exited with 1 before and with 0 after.
