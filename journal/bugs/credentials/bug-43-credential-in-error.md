# Bug 43: a credential with a line break is printed

**Found by** the model tester of the security area.

**Symptom.** Tokens appeared in errors, job reasons and logs.

**Cause.** The HTTP libraries of Java and Python quote an invalid header value in their exceptions.

**Fix.** `client.token` and the S3 keys are checked for control characters when they are read, in both languages. The error names only the file or variable, and a running client keeps its last valid token.

**Tests.** New cases in `CredentialRotationTest`, `S3SettingsTest` and `test_credentials.py` failed before the fix. The script exits with 0; it still exited with 1 while only the Java side was fixed.

**Cost.** None.
