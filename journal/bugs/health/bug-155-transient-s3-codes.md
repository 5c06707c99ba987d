# Bug 155: Transient S3 errors count as denied access

**Found by** the model tester of the clients area, as a lead. A script with real processes then showed it.

**Symptom.** Four responses of 400 `Throttling`, 400 `SlowDown` or 409 `OperationAborted` had a job refused. In the test, one made a batch run without a manifest.

**Cause.** Throttling was recognized only by its status.

**Fix.** The S3 client retries these error codes.

**Tests.** `S3ReplacementIT.transientRejectionsDoNotDisableTheManifest` failed before the fix. The script's three jobs now succeed.

**Cost.** None. A response to HEAD has no error code, so its status 400 is still not retried.
