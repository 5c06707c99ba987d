# Bug 324: slow marker checks delay the refusal by over a minute

**Found by** a model tester of the waits for input.

**Symptom.** With 8 workers and 5 s per S3 listing, a job without a marker was refused 84 to 88 s after the deadline of `--wait-for-input`.

**Cause.** After the deadline, the leader probed up to 8 workers in sequence, and waited up to 10 s for each.

**Fix.** Those probes overlap, unless every worker may still run an earlier check.

**Test.** `InputMonitorTest.overlapsTheSlowProbesAfterTheDeadline` failed first. The tester's script exits with 0: the refusal came after 17 s.

**Cost.** Up to 8 checks of one job run at once.
