# Bug 550: One failed thread creation leaves a node alive and useless

Found by a model tester.

## Symptom

A worker that was at its `RLIMIT_NPROC` for 5 s stayed alive and `DOWN`, so its supervisor never restarted it.

## Cause

"Unable to create native thread" is an `OutOfMemoryError` that bypasses `ExitOnOutOfMemoryError`. It ended `rpc-control`, and no handler noticed.

## Fix

`ThreadFailureHandler` halts the node if an `Error` ends a platform thread, or a `ServiceError` occurs on any thread. That error has three sources:

- `NodeRuntime.startServiceThread` wraps an exception that ends one of the 15 kinds of thread that last as long as the node. An interrupted thread is exempt, because the warm-up closes nodes in a live process.
- An event loop reports a periodic action that has ended, and any `Error`. Its futures hid both, so one `Error` could have ended a leader's checks for ever.
- The four loops that catch errors report a class whose initialization failed with an `OutOfMemoryError`, which the JVM never repeats.

Halting on every exception was rejected, because the threads of pools may throw harmlessly. So was halting on every `LinkageError`, because one input could then end every worker.

## Tests

`ThreadFailureHandlerTest` has a case for each source. The script passes.

## Cost

None.
