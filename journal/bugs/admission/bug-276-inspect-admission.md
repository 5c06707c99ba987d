# Bug 276: `inspect` accepts inputs that the cluster refuses

**Found by** a model tester.

**Symptom.** `inspect --all` exited with 0 where `submit` was refused for `--max-invalid-fraction`, `--min-records`, `--max-weight` without weights, `--k` above the row count, or weights that are all 0.

**Cause.** The command read the rows, but compared nothing with the options.

**Fix.** After a complete read, `AdmissionCheck` passes the statistics to the driver's own row checks and to the algorithm's planner. It ignores refusals for rounds, memory and input fraction, which depend on the cluster.
The report counts invalid rows.

**Tests.** All seven cases of `InspectCommandTest` failed without the fix. The tester's script exits with 0.

**Remainder.** A read that stopped after a million records skipped all these checks. It now skips only those that further records can change.
`refusesAfterASampleOnlyWhatFurtherRecordsCannotChange` failed first. Initial centers are not read.
