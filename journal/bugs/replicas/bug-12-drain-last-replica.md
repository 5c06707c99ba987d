# Bug 12: A drain finishes although the worker has a result's last replicas

Found by the model tester of the durability area.

## Symptom

Two holders were down, and then the third died. The two returned and were `DRAINED` at once. Retiring them lost the result.

## Cause

A repair had dropped the silent holders from the manifest, and `DRAINED` looked only at the manifest.

## Fix

While a result is lost or has a block with fewer than 2 retained replicas, its repair also lists every draining worker, and a new
drain starts that repair at once. A worker that stores anything is `DRAINED` only after it has answered such a repair. A result
that is lost for good therefore blocks no drain.

Keeping silent holders in the manifest until they are replaced was rejected, because it misses holders that were replaced before
their replacements died.

## Tests

`ResultRepairTest.drainsAWorkerOnlyAfterItsUnlistedLastReplicaIsCopied` fails with the fix reverted. The script exits with 0.

## Cost

A drain can take 30 s longer while the holders of a result are silent, and a `DRAINED` worker shows as `DRAINING` again during
such a repair.
