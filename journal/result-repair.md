# Repair of published results

## Problem

A repair was a driver. It took a driver slot, asked every worker for its blocks, and waited for `wait-timeout` if a block had no replica.
So four lost results blocked all other repairs. The under-replicated count trusted the manifest, also for a worker that had restarted with an
empty disk: a rolling reinstall that waited for 0 lost 715 of 900 results. Nothing deleted the replica of a worker that returned.

## Options

| Option | Decision |
|---|---|
| Keep repair drivers, and give up early on a lost block | No. Each repair still costs one request per worker, and the count stays wrong |
| Full block reports to the leader, as in HDFS | No. The leader would hold every replica uncompressed, and rebuild that after each failover |
| The leader asks only the holders of one result, under a lease | Chosen. A heartbeat already names the stored jobs; adding their block counts finds holders outside the manifest |

A result whose check is pending counts as under-replicated with all its blocks. That overstates for a few seconds, but needs no state beyond
the flag that the log already had, so it survives a failover.

A surplus replica is deleted before the new manifest commits, but after three others were read under the same lease. Leaving it to garbage
collection was rejected: it would delete a returning replica without knowing that the listed ones are intact.

## What failed

A new simulation check, that no result keeps a fourth replica, failed 8 of 4,000 seeds. In seven the driver had published four holders, which
no heartbeat contradicts; the manifest itself is now checked. In the last, each worker of a restarting rack had requested the repair again, and
the 16 repairs had raised the retry delay to 10 minutes. A logged request now resets the delay, and repairs of one result are a second apart.

Copying to a machine whose other worker is silent exceeded the input cap about once in 15,000 seeds, presumably through that worker's uncollected
blocks. Such a machine is now avoided for 30 s.

## Results

| Case | Before | After |
|---|---|---|
| Four workers reinstalled in turn, 900 results | 715 lost | None lost; 8 s per worker |
| 3 of 8 workers killed, 200 results, 21 without a replica | Repairs blocked | The other 179 had three replicas at the first look, after 10 s |
| `cluster check`, 800 results on 32 workers | | 6,612 replicas verified |

## Driver slots

After a restart, the leases of dead processes still occupied all slots, so no accepted job got a driver. They no longer count. The same kind of
deadlock exists with disk space: jobs that wait for it can fill every slot, while the job that holds it has lost its driver. An accepted job
therefore goes first and may take a 17th slot, and a loading job without a driver loses its reservation. With 90 jobs queued for slots and for disk
space, restarts of all nodes, all workers, one worker and all coordinators each ended with every job succeeded.
