# Bug 550: One failed thread creation leaves a node alive and useless

Found by a model tester. Partly fixed.

## Symptom

A worker that was at its `RLIMIT_NPROC` for 5 s stayed alive and `DOWN`, so its supervisor never restarted it.

## Cause

"Unable to create native thread" is an `OutOfMemoryError` that bypasses `ExitOnOutOfMemoryError`. It ended `rpc-control`, and no handler noticed.

## Fix

`ThreadFailureHandler` halts the node if an `Error` ends a platform thread. Two cases remain: a `RuntimeException` that ends a service thread, and an `Error` that a loop catches after it has failed a class's initialization.
Halting on every exception was rejected until service threads are marked, because the threads of pools and of the warm-up may throw harmlessly.

## Tests

`ThreadFailureHandlerTest`, which has an expected failure for the first remaining case. The script passes.

## Cost

None.
