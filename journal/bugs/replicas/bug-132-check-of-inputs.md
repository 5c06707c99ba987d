# Bug 132: `cluster check` does not read input replicas

Suspected by a model that read the replica fixes, and shown by the test below. It was not run on a real cluster.

## Symptom

One of two replicas of an accepted input was corrupt, and the check passed. The next step of a rolling reinstall could empty the
other holder.

## Cause

The leader knows the holders only of published results, and relied on the driver for the rest. It also skipped the replicas of a
worker whose verification timed out.

## Fix

For each unfinished job the leader sends `VerifyReplicas` to every worker that is up and whose disk does not fail. The worker
reads its durable replicas in descending order of id, so a running job cannot prolong that. A failed request is repeated. The job
passes once the driver has counted its replicas under a view that includes the damage that was found.

## Tests

`InputReplicaTest.checkFindsAndRepairsACorruptReplica` failed before the fix.
`CorruptionTest.verifiesTheDurableReplicasOfAJobInSeveralRequests` covers the worker.

## Cost

A check reads every durable replica of the unfinished jobs, 2 at a time on each worker, and sends at least one request per job and
worker.
