# Job ids, backups and cluster settings

## Problem

After all coordinators were restored from copies of their directories, job ids and block ids were issued again. Workers still stored blocks under those ids, and a
download returned an older job's forest with exit status 0. Nothing on the restored disks shows that they are old.

## Job ids

| Option | Covers | Decision |
|---|---|---|
| A restore command that skips ids | Only operators who use it, not a reverted disk snapshot | Not enough |
| Workers report their highest id, and the leader continues after it | Not a holder that is down, nor a submission that arrives before the workers. On an empty catalog, as after a missed mount, it would make the workers delete every result | Used only to reject a worker |
| Random ids, or always the time | Everything, but the first job is no longer job 1, and draining and collection compare ids | Not built |
| Skip to the cluster's age in milliseconds whenever a majority has restarted at once | Every rollback, without the workers | Chosen |

The catalog records the ids of the coordinator processes that served it. A rolled-back catalog knows none of the running ones, while a rolling restart or a failover leaves a
majority known. The cost is longer ids after an ordinary whole-cluster restart: 7722 after 8 s of age, and 11 digits after a year. In the reproduction, the jobs after the
restore got ids from 27237, and 16 of 16 downloads were valid.

A worker's highest id alone is weak evidence against an empty catalog, because a few submissions overtake it. A worker that has blocks but was never registered is proof at any
id, so it is rejected until an operator accepts the loss.

One version failed its test. A surviving leader saw two new processes and appended the record for an ordinary restart before the loss was accepted. The record committed
afterwards, so unfinished jobs were not ended. A leader now counts only peers that have their floors.

## Backups

| Option | Decision |
|---|---|
| Document a copy of a stopped coordinator's directory | Needs a stop, and fixes the number of coordinators |
| Import jobs through log entries into a new cluster | Needs a state in which the leader runs no expiry or repair on a partial catalog |
| A snapshot with its true term and index, written into an empty directory | Chosen. It is an old disk, which the gate already allows for, and it names no members |

A made-up term and index would have been simpler, but could match an entry of a running cluster and let the states diverge. Restoring into another number of coordinators
stands in for Raft membership changes, which the gate's fixed quorum sizes do not allow. It needs a stop of the cluster.

Unfinished jobs end on a restore. A job that was loading in the backup could otherwise read a newer input, and publish block ids that workers still store from its first run.

## Settings

Each leader used its own `retention`, so a replacement with the default deleted everyone's results. Leaders now read the settings from the catalog, which alone removes the loss.
The rejection of a coordinator that disagrees keeps a changed file from being ignored silently. It compares once, when its catalog contains its own process id: an earlier
comparison would see values that the log has since replaced, and a later one would stop every coordinator on `cluster configure`.

The catalog's format version stays 1. `RecordCodec` reads absent trailing components as null, so the new fields are appended, and the first leader fills them.
