# Bug 194: A running Java client still trusts a removed authority

**Found by** the model tester of the security area, as a lead. A script with real processes then showed it.

**Symptom.** A waiting `submit` went on using the coordinator and exited with 0 after its `ca.pem` had been replaced, while a new command was refused.

**Cause.** Only a full handshake validates a certificate.

**Fix.** A change of `ca.pem` creates a new socket factory, which has no connections or sessions.

**Tests.** `ClientAuthorityTest` failed before the fix. The script's command now retries until the right file is back.

**Cost.** Each request reads `ca.pem`, as it does the token.
