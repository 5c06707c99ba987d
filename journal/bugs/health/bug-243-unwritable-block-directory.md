# Bug 243: a worker that can create no block stays UP

**Found by** a model tester.

**Symptom.** With an error on each new file in `blocks` on one of three workers, a job of 50 edges ended with `JOB_TIMEOUT`.

**Cause.** The disk probe only overwrote an existing file outside that directory.

**Fix.** Each probe also creates and deletes an empty file there.

**Test.** `ProbeFileTest.reportsABlockDirectoryThatAcceptsNoFile` failed without it. The script exits with 0, and the worker is `DEGRADED`.
