# Bug 6: A driver counts the replicas of a dead disk

Found by the model tester of the durability area.

## Symptom

A worker's disk died while its process lived. A job was accepted with blocks on one machine, and the input of a running job was
not copied again.

## Cause

A degraded worker still retained replicas, and neither its disk fault nor its damage reports reached the drivers.

## Fix

The view that drivers get has a `DiskView` with the workers whose disk fails or hangs, whether or not they are excluded. Their
replicas count neither for drivers nor for the leader, and they get no new ones. Workers that are merely slow still count.

The first version also stopped the duplicates of scans on such a worker, which `SlowWorkerTest` showed. Scheduling now tests the
worker's state alone.

## Tests

`InputReplicaTest.copiesABlockFromAFailingDisk` fails when the leader records no disk fault. All three scripts exit with 0.

## Cost

A disk that hangs for 8 s causes copies of its replicas, where results used to wait a minute. A cluster of 2 machines accepts no
job while one disk fails. Views have a new component.
