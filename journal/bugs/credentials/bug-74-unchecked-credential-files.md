# Bug 74: `credentials check` passes with files from which a node cannot restart

**Found by** the model tester of the security area.

**Symptom.** The check passed although `cluster.id` was missing or `ca.pem` was invalid.

**Cause.** A node reported the credentials in its memory, and never reloaded or validated those two files.

**Fix.** `CredentialWatcher` validates everything that a start needs. While that fails, the node's credentials id ends with `+invalid`, which the check reports.

**Tests.** A new case in `CredentialRotationTest` failed before the fix. The script exits with 0.

**Cost.** None.
