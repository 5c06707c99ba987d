# Bug 1001: Another machine, or a larger fraction, refuses a job that fitted

**Found by** a model tester.

**Symptom.** A sparse forest with `--pair-weight median` and three input replicas succeeded on 11 machines at fraction 0.9. At 0.99, or on 12 machines, it was refused with `INPUT_FRACTION_EXCEEDED`.

**Cause.** Each machine leaves room for one block. From fraction x machines = 10 on, blocks grew at the expense of the capacity, which fell from 7.97 to 7.08 copies of the input.
It also fell with each 32nd machine, which is kept in reserve.

**Fix.** A plan that does not fit beside large blocks is admitted and run with small ones (`ClusterLimits.fitRecordCap`). Those have a 16th of a machine's share, and down to a 32nd where that makes up for reserved machines.
The shares of a machine are unchanged, and so are the plan and the blocks of each job that fitted before.

**Limits.** The capacity is monotonic up to a rounding of 2 records per machine. While the cap is at its floor of 4,096 records, a larger fraction still moves records from blocks to tasks, but never below 7.97 copies without reserved machines.
Changing that would take buffers from small jobs.

**Tests.** `RecordCapTest.capacityGrowsWithTheMachinesAndTheFraction`, and `CapSimulationTest.planThatNeedsSmallBlocksStaysWithinTheCapUnderFaults`, which audits the workers.

**Cost.** A job that was refused before writes more and smaller blocks than others.
