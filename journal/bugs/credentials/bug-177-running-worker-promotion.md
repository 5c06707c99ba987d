# Bug 177: a running worker that missed a promotion accepts the revoked token

**Found by** a model tester of the operator's tools.

**Symptom.** The copy of step 5 of a rotation failed for one running worker. It stayed `UP` and served new results to the old token.

**Cause.** The fix of [bug 115](bug-115-missed-promotion.md) asked the leader only before a registration, and a healthy worker never registers again.

**Fix.** While it has two generations, a worker also asks after an accepted heartbeat, at most once a second.

**Test.** `MissedPromotionTest.aRunningWorkerRefusesTheRevokedToken` timed out before the fix.

**Script.** It exits with 0.

**Cost.** Up to one more request per worker and second during a rotation.
