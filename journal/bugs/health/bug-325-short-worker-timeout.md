# Bug 325: `--worker-timeout=1ms` makes healthy workers unreachable

**Found by** a model tester, as a lead, and shown by another model on real processes.

**Symptom.** On three healthy workers, the third job was refused with `INSUFFICIENT_WORKERS` after 2 minutes.

**Cause.** The timeout for heartbeats has a lower bound, but the probe of a driver's host got half of the setting, which was 0 ms.

**Fix.** That probe gets at least 1 s. The setting stays valid, because a catalog may have stored it.

**Test.** `MembershipTest.startsDriversWithTheMinimumWorkerTimeout` failed first. On a cluster, all three jobs now succeed.

**Cost.** With a setting below 2 s, an unreachable host is detected only after 2 s.
