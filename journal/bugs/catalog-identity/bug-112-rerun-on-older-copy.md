# Bug 112: an older catalog reruns a job that has since succeeded

**Found by** a model tester of the coordinators' recovery, who tried to break the fix of [bug 7](bug-7-foreign-catalog-deletes-results.md).

**Symptom.** All coordinators started on a copy in which a job was unfinished. The cluster reported the loss of a later job, but ran the first
one again on the workers that it had not rejected. Back on the real directories, that job had `RESULT_LOST`.

**Cause.** Only a lost submission was evidence of a rollback, and the evidence stopped no driver.

**Fix.** The catalog numbers every change that a client or driver depends on (`CatalogVersions`). The numbers skip ahead at each possible
rollback, as job ids do. Heartbeat replies carry the latest one, and every worker stores it beside its catalog id. A worker with a number
that the catalog never assigned is rejected. While such a worker runs, the leader assigns, repairs and expires nothing, and accepts no
commit of a driver. Pausing the leader alone would not do, because a driver can start before the first rejected worker registers.

**Limits.** A worker learns of a change with its next heartbeat, and stores it within about a second. A change that no worker has stored is
still undone silently. If workers without evidence let the older copy change a job, the real directories need a recovery too.

**Tests.** `CatalogHistoryTest.stopsForARollbackThatLostNoSubmission` and `assignsNoDriverWhileAWorkerShowsARollback`. Both failed with the checks disabled.

**Script.** It exits with 0. An earlier run, at a load average near 200, timed out at the first ordinary restart, before its trigger.
The snapshot form of `resumed_job_wrong_download` (bug 24) now exits with 2 while it waits for workers to be `UP`, presumably because they
are rejected. No adapted copy was run.

**Cost.** Up to two synced writes of a small file per second and worker while jobs change. Most disk snapshots now need `cluster recover`.
