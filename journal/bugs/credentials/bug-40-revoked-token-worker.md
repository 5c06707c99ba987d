# Bug 40: a worker that missed a token rotation serves the revoked token

**Found by** the model tester of the security area.

**Symptom.** A worker that was down during `rotate --only token` rejoined, received new results, and served them to the old token.

**Cause.** Nodes authenticated each other without the client token, so the worker's old files were enough.

**Fix.** `CredentialSet.deriveNodeKey` includes the client token. A node that accepts only a replaced credential cannot connect, and so gets no new data.

**Tests.** `CredentialRotationTest.rejectsANodeThatAcceptsOnlyARevokedToken` failed before the fix. The script exits with 0.

**Cost.** The node key changes, so nodes of 3.0.0 cannot talk to older ones. A node that misses a token rotation stays `DOWN` until it gets the files.
