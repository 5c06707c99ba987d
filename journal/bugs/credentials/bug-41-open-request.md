# Bug 41: an open request outlives its revoked token

**Found by** the model tester of the security area.

**Symptom.** A request whose body was held back across a rotation changed the cluster's settings.

**Cause.** The token was checked once, when the headers arrived.

**Fix.** `HttpCall` repeats the check on each read and write of a body.

**Tests.** `HttpEndpointTest.endsAnOpenRequestWhoseTokenIsRevoked` failed before the fix. The script exits with 0.

**Cost.** A transfer that began with the old token is cut at step 5, and the client repeats it with the new one.
