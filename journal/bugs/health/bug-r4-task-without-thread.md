# Suspicion 4: A task whose thread cannot start keeps its core and memory

**Found by** a model reviewer of release 4.0.0, and confirmed by reading only.

**Cause.** The worker's `TaskScheduler` admits a task before it starts its thread. If that failed on a thread that catches errors, nothing released the task.

**Fix.** The failure is a `ServiceError`, which ends the node as in bug 550. Releasing the task instead would leave a worker that fails every attempt while it looks healthy.

**Test.** `ThreadFailureHandlerTest` covers the report of such an error. No test makes this thread creation fail.
