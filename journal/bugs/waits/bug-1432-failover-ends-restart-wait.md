# Bug 1432: A failover during a restart fails waiting jobs at once

**Found by** a model tester.

**Symptom.** The leader was killed 5 s after the worker that completed the registration quorum had returned. A job that waited for later workers failed within a second.

**Cause.** `RestartTracker` ([bug 1344](bug-1344-staggered-restart-fails-job.md)) lasts for one term. The new leader inherited the quorum and had seen no return, and the driver's wait already exceeded `wait-timeout`.

**Fix.** The driver keeps the latest return that any view has reported. A new driver starts a new wait anyway.

**Limit.** A return does not count if its leader dies before the next heartbeat of the driver's host.

**Tests.** `WaitTimeoutTest.failoverKeepsTheTimeoutAfterTheLatestReturn` fails without the fix. The tester's script passes.
