# Bug 339: with `--min-records`, a down worker delays the refusal by two timeouts

**Found by** a model tester of the waits for input. The fix of bug 317 caused it.

**Symptom.** With `--min-records`, one down worker and a `wait-timeout` of 60 s, a job was refused 123 to 124 s after the deadline of `--wait-for-input`. 2.0.0 takes 61 s.

**Cause.** A listing that began before the deadline waited `wait-timeout` for the worker and returned the job. The last check then released it to a second listing with the same worker down.

**Fix.** The leader remembers the workers that are down while a driver loads the job after its deadline. While they all stay down, it keeps the returned job waiting, and refuses it `wait-timeout` after the deadline. Refusing every returned job with a down worker was rejected, because the right record count may still skip that worker.

**Tests.** `InputMonitorTest.returnedJobAwaitsADownWorkerForOneTimeoutBeyondTheDeadline` and `listsAgainWithMinRecordsIfOneOfTwoDownWorkersRestarts` failed first. The tester's script exits with 0: the refusal came after 60 s. In a copy that restarts the worker after the return, the job succeeded with all records.

**Cost.** From reading: a second listing, with its own timeout, still follows a failover while the returned job waits, or the restart of only some of the down workers.
