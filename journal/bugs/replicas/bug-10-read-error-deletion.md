# Bug 10: A transient read error deletes intact replicas

Found by the model testers of the durability and leads areas.

## Symptom

One failed read per holder removed every file of an exporting result, or of the manifest that a successor driver was reading.

## Cause

A driver answered each report of a missing replica with a deletion. That spared an unreadable file only if the block was known to
be durable and had no other replica, and blocks from an inventory were not yet known to be durable.

## Fix

A deletion is unconditional only for a retired block or a surplus replica, and for a durable block only while its other replicas
are still confirmed. Otherwise the worker keeps an unreadable file, and answers with the replicas that it has after all, which the
driver restores. So a late report cannot delete a replica that was copied again, and neither can a report about another process at
the same address. The worker's file scan reads unreadable files again and restores the intact ones.

Sending no deletion at all was rejected: the request also orders late copies, which the cap's accounting needs.

## Tests

`BlockTableTest.restoresAReplicaThatIsReportedLostAndThatItsWorkerHas` and `FileErrorTest.keepsAnIntactReplicaThatIsReportedLost`
fail with the fix reverted. Both scripts exit with 0.

## Cost

`DeleteBlocks` has a second kind of reply. A file that stays unreadable keeps its disk space until it is replaced or its job
releases the block, and is not charged to the input-fraction cap meanwhile.
