# Bug 622: a `HEAD` that is throttled with status 400 counts as denied

**Found by** a model tester.

**Symptom.** An accepted job failed at once with `OUTPUT_NOT_ALLOWED`, or an old manifest stayed.

**Cause.** The error code is in the body, which a response to `HEAD` lacks. Unlisted statuses from 500 on counted as denials too.

**Fix.** A rejected `HEAD` is repeated as a read of the first byte. Every 5xx status but 501 is retried.

**Tests.** `ExportCleanupTest.throttlingWithStatus400IsNoDeniedAccess`. Both variants of the script exit with 0.

**Cost.** One further request per denied lookup.
