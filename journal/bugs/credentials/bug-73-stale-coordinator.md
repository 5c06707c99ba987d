# Bug 73: one coordinator with old credentials fails every command

**Found by** the model tester of the security area.

**Symptom.** A coordinator that missed a rotation, or whose `next/` was deleted seconds before its files were replaced, ended commands and a running batch with `UNAUTHENTICATED`.

**Cause.** Both clients took the first status 401 as final.

**Fix.** A 401 is retried on the next node like a 503. A token that no coordinator has accepted yet is reported once each was tried. One that was accepted before is retried until the retry timeout.

**Tests.** Three of the four cases in `CoordinatorConnectionTest`, and their twins in `test_credentials.py`, failed before the fix. Both scripts exit with 0.

**Cost.** A running client whose token was really revoked reports that after the retry timeout, by default 2 minutes.
