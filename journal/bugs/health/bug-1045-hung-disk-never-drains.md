# Bug 1045: a worker whose disk hangs during a job is never `DRAINED`

**Found by** a model tester of the operator's procedures.

**Symptom.** A worker's file system was frozen while jobs loaded. They succeeded elsewhere, but `cluster drain` ran into its timeout without naming a job, and `cluster remove` was refused.

**Cause.** A drain waits until the worker runs no task. A cancelled attempt that is blocked in a file system call cannot be interrupted, and still counted.
A health reason or a disk change also hid the job that a drain waited for.

**Fix.** Heartbeats count only the running attempts that are not cancelled. An attempt whose driver is gone is cancelled by its orphan timeout, which needs no disk. The status shows both reasons.

**Tests.** Both tests of `HungDiskDrainSimulationTest` failed before the fix.

**Cost.** None. `winnow_worker_running_tasks` still counts the blocked attempts.
