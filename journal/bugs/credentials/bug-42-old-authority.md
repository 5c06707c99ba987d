# Bug 42: `credentials promote` keeps the old authority

**Found by** the model tester of the security area.

**Symptom.** If step 3 was also applied to the rotated directory, `ca.pem` kept both authorities after the rotation.

**Cause.** `promote` took equal `ca.pem` files to mean that the certificate was not replaced.

**Fix.** It keeps the one authority that signed the new certificate. The manual gives the operator's commands a client directory of their own.

**Tests.** `CredentialRotationTest.removesTheOldAuthorityFromADirectoryThatGotTheClientFiles` failed before the fix. The script exits with 0.

**Cost.** None.
