# Bug 95: Damage to a running job's input is never repaired

Found by a model tester, as a sibling of [bug 6](bug-6-dead-disk.md).

## Symptom

A healthy worker found that a file of an accepted input had disappeared. The block stayed on one machine, whose later loss gave
`INPUT_LOST`.

## Cause

A damage report only requested a repair of the future result.

## Fix

Every heartbeat carries the number of replicas that the process has discarded or restored, and the leader passes it on in the
`DiskView`. A driver lists a worker's blocks again when its number changes. Forwarding each report once was rejected, because a
change of leader could lose it.

## Tests

`InputReplicaTest.copiesABlockThatItsHolderFindsDamaged` fails when the leader records no disk fault. The script exits with 0.

## Cost

Heartbeats have a new component. Damage to one job's block makes every driver list that worker.
