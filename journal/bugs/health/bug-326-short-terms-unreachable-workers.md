# Bug 326: with 10 s terms, a job without reachable workers is not refused

**Open.**

**Found by** a model, in a check of the fix of bug 250.

**Symptom.** Workers sent heartbeats but accepted no connection, and the coordinator restarted every 10 s. A job was still `LOADING` after 261 s.

**Cause, from the code.** Only a leader that has itself found every worker unreachable logs the outage or refuses the job. That takes two probes of 5 s per driver host.

**Fix left to try.** Log the failed probes, so that the next leader continues from them. This was not attempted. Refusing on less evidence could refuse a job although an unprobed worker is healthy.

**Test.** `MembershipTest.refusesAJobWithoutReachableWorkersDespiteShortTerms` is marked `@ExpectedToFail`. The script of bug 250 with 10 s terms exits with 1.
