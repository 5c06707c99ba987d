# Bug 197: a later driver forgets the files of a stopped worker

**Found by** a model tester who checked recorded histories against the promises.

**Symptom.** A worker was killed after acceptance. During the export, its machine held up to 390,008 records against a cap of 231,000.
The simulator showed the same under a new plan, after a driver failover and after an upload.

**Cause.** A new driver cannot list a worker that is down, and counted it as empty after 30 s. A repair counted only the result, and no driver counted the worker's uploaded chunks.

**Fix.**

- A driver logs the record count of up to 16 stopped workers that share a machine, with an estimate for their uploaded chunks. Later drivers and repairs charge it.
- A driver leaves out the machine of a stopped worker without such a count, until the job has waited 3 s.
- The driver of an export or a new plan copies a capped block to a stopped worker's machine only if the block has a single holder left.

**Left at the time.**

- A plan has no reserve for files that cannot be deleted. After 15 s at the cap, a driver stops charging logged counts and chunks, because the job would fail otherwise.
- A worker that stops together with the driver, or restarts and stops again before it is listed, has no count. A stalled job, an export's second replica and a repair can then exceed the cap.

**Failed attempts.** Excluding the machine, and charging the logged count without exception, both held the cap in the simulator. But jobs that succeeded before then failed with
`INSUFFICIENT_WORKERS`: for the second attempt 11 of 192 cases, all with a result as large as the input and a fraction within about 7% of the smallest.
Not tried: lending the share of task buffers to blocks, which would take it from downloads.

**Tests.** `PlannedDriverCapTest.Export` failed before the fix, as did the cases of `StoppedWorkerCapTest` for a successor's capacity, the stopped driver's machine and an upload.
`RepairCapTest.chargesAMachineForTheUncollectedInputOfItsStoppedWorker` covers repairs. `PlannedDriverCapTest.NewPlan` was expected to fail: its job plans 1,500,000 of 1,617,000 records, and the stopped worker is charged 88,424.
`ExportReplicaTest.usesTheMachineOfAStoppedWorkerOnlyForASecondReplica` now stops an empty worker, because the former one filled its machine's share.

**Campaigns.** 5,000 seeds each of the mixed, full-disk, degraded and fault-free scenarios gave the same outcome counts before and after. On both sides, three degraded seeds
(1273, 3885, 4466) publish on 2 machines where the checker expects 3, and three fault-free seeds waste one attempt.

**Script.** It exits with 0, at 202,112 records.

**Cost.** One log entry per job and change, at most one per second. In the simulator, jobs near their smallest fraction took up to 44 s longer after such a fault.
If no other machine has room, a result block lacks replicas until the worker returns or, for a finished job, is removed.

**Side effect.** The charge can keep a block of an exporting result at one replica until the stopped worker returns.
`ExportReplicaTest.addsASecondReplicaWhileAWorkerWithInputStaysDown` is the earlier assertion, and was expected to fail.
Placing a second replica above the cap made it pass, but `PlannedDriverCapTest.Export` then failed with 280,535 records against a cap of 270,000.
If the stopped worker's machine is full and is the only other one, the cap and a second replica exclude each other. The change was dropped, because the project's brief requires the cap.

**Closed.** [Plans reserve a machine](../../stopped-worker-cap.md) and keep the cap (`PlannedDriverCapTest.newPlanStaysWithinTheCap`), and the side effect is [bug K9](../replicas/bug-k9-one-replica-beside-stopped-worker.md).
