# Bug 301: a new leader inherits an expired rejection

**Found by** a model tester, in the check of the fix of bug 272.

**Symptom.** A failover 10 to 20 s after a wrong worker was stopped made a healthy cluster report lost data for 10 s.

**Cause.** A follower dated the leader's rejection by its own poll.

**Fix.** The reply has the rejection's age.

**Tests.** `ContinuityGuardTest.inheritsOnlyARecentRejection` fails if the age is ignored. The tester's script exits with 0.

**Cost.** None.
