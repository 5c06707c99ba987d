# Bug 250: every leader restarts the timeout of unreachable workers

**Found by** a model tester, in the check of the fix of bug 166.

**Symptom.** Workers sent heartbeats but accepted no connection, and the coordinator restarted every 60 s. A job was still `LOADING` after 305 s.

**Cause.** A new leader assumes that workers are reachable, so it erased the logged start of the outage.

**Fix.** A logged outage ends only when the host of a driver answers a probe, or when no job needs a driver. A job is still refused only by a leader that has itself found no worker.

**Tests.** `MembershipTest.continuesTheTimeoutOfUnreachableWorkersUntilOneAnswers` failed first. The tester's script exits with 0: the job is refused after 182 s.

**Cost.** None seen.
