# Bug 1434: A wait for disk space shortens the next timeout

**Found by** a model tester.

**Symptom.** An accepted job waited for space, and the worker was stopped to free its disk. The job failed with `INSUFFICIENT_WORKERS` after a third of `wait-timeout`.

**Cause.** A wait without a timeout holds its duration at two thirds of `wait-timeout`, which triggers the remedies of a stall. The next wait inherited that duration.

**Fix.** The timeout of an accepted job starts no earlier than the last report of such a wait. The duration that the remedies read is unchanged.

**Tests.** `DiskWaitTest.outageAfterADiskWaitHasTheWholeTimeout` fails without the fix. The tester's script passes.
