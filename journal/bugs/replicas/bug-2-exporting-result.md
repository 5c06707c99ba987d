# Bug 2: Nothing repairs the result of an exporting job

Found by the model testers of the durability, operations and clients areas.

## Symptom

While S3 stalled, a rolling reinstall removed every replica of a published result. The check passed each time, and the
under-replicated count stayed 0.

## Cause

The leader repaired only finished jobs, and the driver of an export copied nothing.

## Fix

The holder of the lease repairs. `ExportReplication` requires 3 durable replicas of the manifest's blocks, deletes the job's other
blocks to make room under the cap, and logs changed holders with `RecordReplicas`, at the latest before `FinishExport`. A check
has the holders verify their replicas, which needs no lease, and then waits for the driver's report as for [an
input](bug-1-reinstall-input.md). An export can fail without a running driver, so each leader repairs the result of a failed
export once.

A repair by the leader during the export was rejected, because its lease would fence the export's driver.

## Tests

The three tests of `ExportReplicaTest` and `ExportLifeCycleTest.checksTheResultOfAFailedExport` fail with the fix reverted. All
three scripts exit with 0.

## Cost

The log has a new record variant. An export now sends deletions for its input, which the collection after its end used to remove.
