# Bug 160: A proxy prefix with `/v1/` breaks redirects

**Found by** a model tester of the clients.

**Symptom.** Behind nginx at `/api/v1/winnow`, every command that reached a follower exited with 5.

**Cause.** A regression: the check for a truncated `Location` took the first `/v1/` of the URL for the start of the request's path.

**Fix.** It compares with the request's own path.

**Tests.** `WinnowClientTest.followsARedirectBehindAProxyWhosePrefixHasAVersion` failed without the fix. The tester's script exits with 0.

**Cost.** None.
