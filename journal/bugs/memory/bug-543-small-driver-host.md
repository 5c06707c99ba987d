# Bug 543: a driver that was planned for large workers crashes a small host (partly open)

**Found by** model testers.

**Symptom.** A successor with 28,000 load tasks ended its host of 256 MiB with `OutOfMemoryError`. So did three drivers of a plan with 160,000 runs, which failed the accepted job.

**Causes.** Placement ignored the sizes of hosts. The dump of the second case also had 18 MB for one `RunStage`, which is [bug 546](bug-546-oversized-stage-messages.md).

**Fix.** A driver compares its `HeapDemand` with its host before its load, after planning, after the first part of an input manifest, and before a replay. If it does not fit, it asks in its heartbeat for a host with more task memory, and the leader moves it.
Without a larger healthy worker it continues, unless its load tasks or its manifest certainly exceed the heap. It then waits for `wait-timeout`, and fails with `MEMORY_LIMIT_EXCEEDED`.

**Options not built.** Logging the demand at acceptance would save one move, but covers neither loading jobs nor those of earlier releases. Limiting the runs by the planning driver's heap would make admission depend on the host.

**Tests.** `DriverHeapTest.movesASuccessorThatExceedsItsHost`. Both scripts pass, and their events show the moves.

**Cost.** A move takes a heartbeat and a driver's start. A job that needs the larger workers only after planning loads its input again. `DriverProgress` has a further component.

**Open.** On 2cf522e6 and heavily overloaded cores, the failover script once ended the small host with `OutOfMemoryError`. The driver then moved to a large worker, and the job continued.
One further run each on that commit and on a2a81b1b passed. There was no heap dump, so the cause is unknown, and no test shows it.
