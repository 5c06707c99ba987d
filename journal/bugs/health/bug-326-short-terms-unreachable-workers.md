# Bug 326: with 10 s terms, a job without reachable workers is not refused

**Found by** a model, in a check of the fix of bug 250.

**Symptom.** Workers sent heartbeats but accepted no connection, and the coordinator restarted every 10 s. A job was still `LOADING` after 261 s.

**Cause.** Only a leader that had itself found every worker unreachable logged the outage or refused the job. That took two probes of 5 s per driver host.

**Fix.** The outage is logged at the first failed probe while no driver's host answers. Once it has lasted 120 s, a leader probes all workers at once, and one failure makes a worker unreachable.
So a job is still refused only by a leader that has reached no worker, and a term needs to last for one probe. During an outage, the clock is first logged after 0.5 s of a term.

**Test.** `MembershipTest.refusesAJobWithoutReachableWorkersDespiteShortTerms` was expected to fail, and passes unchanged. On real processes whose coordinator restarted every 13 s, the job was refused after 216 s; the old code was still `LOADING` after 308 s.

**Cost.** Two more log entries when the only host of a driver fails, and four more per term during an outage.
