# Bug 276: `inspect` accepts inputs that the cluster refuses

**Found by** a model tester.

**Symptom.** `inspect --all` exited with 0 where `submit` was refused for `--max-invalid-fraction`, `--min-records`, `--max-weight` without weights, `--k` above the row count, or weights that are all 0.

**Cause.** The command read the rows, but compared nothing with the options.

**Fix.** After a complete read, `AdmissionCheck` passes the statistics to the driver's own row checks and to the algorithm's planner. It ignores refusals for rounds, memory and input fraction, which depend on the cluster.
The report counts invalid rows.

**Tests.** All seven cases of `InspectCommandTest` failed without the fix. The tester's script exits with 0.

**Limits.** A read that stops after a million records skips these checks. Initial centers are not read.
