# Bug 115: a node that missed a promotion accepts the revoked token

**Found by** a model tester who tried to break the fix of bug 40.

**Symptom.** A worker was down during step 5 of a rotation. It rejoined, and served new results to the old token.

**Cause.** It had both generations, so it could connect with the new key, and nothing told it that the old one was revoked.

**Fix.** A node with two generations drops the older one when a coordinator has promoted the newer one. A worker asks the leader before each
registration, and a coordinator compares its peers' descriptions. It still reports its files' fingerprint, so `credentials check` names it.
Rejecting the node would have left the old node secret valid on its port.

**Limits.** After each start, such a node accepts the old credentials until it reaches a coordinator, because nothing on its disk revokes them.

**Tests.** Both tests of `MissedPromotionTest` failed with the fix disabled.

**Script.** It exits with 0.

**Cost.** One more request per registration during a rotation.
