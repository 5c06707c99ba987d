# Bug 603: A long task of a narrow stage takes the core from a job of equal priority

**Found by** a model tester.

**Symptom.** Of two k-means jobs on one core, the one in a stage of one task got 86% of the CPU time.

**Cause.** Tasks of narrow stages keep the normal CPU priority, for the latency of small jobs, however long they compute.

**Fix.** While the tasks' threads exceed the cores and another share group of its priority runs, the sampler watches such a task, and raises its nice value after 250 ms of CPU time.
A nice value cannot be lowered again, so the scheduler then replaces the pool of normal threads. Tasks of one batch never demote each other.

**Cost.** One read of `/proc` per 25 ms for each watched task.

**Tests.** `TaskSchedulerTest.demotesALongTaskOfANarrowStageBesideAnotherGroup`. The script measures 50%.
