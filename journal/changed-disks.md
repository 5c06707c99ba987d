# Worker parts on a changed disk

## Problem

Six workers had one part each. The driver's host was killed during loading and returned with an empty disk, and the job succeeded on
2,500,000 of 3,000,000 edges, in 3 of 3 runs. There were two causes:

- The successor driver listed again, and overwrote the logged listing. That digest was only used to skip silent workers.
- "No such path" always meant "no parts". So the same happened if the disk was replaced before the submission, when no listing existed yet.

The design, its options and its limits below are those of the first version. The [independent review](#independent-review) removed its use of file times.

## Design

Two facts are recorded, and one pure class, `ListingEvidence`, decides from them. It takes one list per worker, however that was fetched.

1. **The logged listing** has a checksum per holder, of the names, sizes and versions of its parts. A later listing must have the same parts. It may add parts only
   if the logged one had unproven workers. A holder may lose all of its copies if the union is unchanged. The driver also keeps its own listing, because it lists again after queueing.
2. **Disk changes.** A registration has the directory id, the data directory's birth time, the stored catalog version, and the mounts of the input roots with their birth times.
   The catalog compares it with the previous one, and stores a `DiskChange` with a path and the leader's time. Drivers get it with the membership, so no call or log entry is added.
   A listing request names the incarnation; otherwise a new process could answer a driver that still has the old one's entry.

| Variant | Outcome |
|---|---|
| Parts vanish or change after the listing, for any cause, also a removal | `INPUT_CHANGED`, naming the holders. The job continues if other copies give the same parts |
| A holder fails while the same driver loads | Its reads fail, or go to another copy, as before |
| Empty disk, or a missing or replaced mount, before or during the listing | `INPUT_INCOMPLETE`, unless the record count is exact or the workers are confirmed |
| The same, but all listed parts have copies | The same, because one further part may have had a single copy |
| Only the data directory was emptied, or the mount is back | Accepted, because the worker lists data from before the change |
| Old or copied data directory | Refused even if it lists parts, which may be of an earlier export |
| Export after the change | Accepted |
| New worker; removed worker that joins again | Accepted. A removal has already declared its parts absent |
| Waiting job | The same rule. A marker is no proof, because a scheduler may create it on all machines after the export |
| Reload after acceptance | Unchanged: it must reproduce the accepted digest |

## Options

| Option | Why not |
|---|---|
| Refuse until `confirm-workers`, whatever the export's age | A disk that was replaced weeks ago would refuse every small input, which leaves most workers without parts |
| Refuse any worker that lacks the directory | New workers, and exports to a subset of the fleet, are ordinary |
| Remember the holders of each location | Dated directories have no history, and a reused directory has other holders each night |
| A margin of an hour between the change and the export, as for markers | It refuses the night after an evening's repair. The margin is a minute, for clock skew |
| Treat every restart as a change | One crash of a worker without parts would refuse the rest of the night |
| Report the stored catalog version in heartbeats | It would detect more block-level rollbacks, but none between two catalog changes. Not built |

File times are used in one direction: they lift a refusal. No record says when an export began, and a wrong time leads back to the accepted limit,
an unsealed input that equals a complete one.

## Traps

- A coordinator that replays old registrations must agree with one that has a snapshot of them, so only registrations of release 4.0.0 yield changes.
- Java returns the modification time where a file system has no birth time. Equal times count as unknown.
- A surviving part must be below the changed path. Otherwise `disk1` would prove `disk2` for the glob `disk*/edges`.
- The rule is not in the catalog's transition, because old logs have entries that replace a listing.

## Results

| Check | Without the rule | With it |
|---|---|---|
| Simulation, `REPLACED_DISKS` | 81 of 500 seeds publish a wrong result | 0 of 2,000 |
| `ReplacedDiskTest` | 10 of 15 cases fail | 0 |
| Six real workers: the driver's host, another worker, before submission | Not repeated | Refused, naming the worker; the control succeeds |

Four real workers with bind mounts gave the outcomes of the table for a missing, returned and replaced mount, an emptied and a copied data directory, a new worker, a later export, an exact count and a confirmation.
In the simulation 1,898 of 3,397 jobs get `INPUT_INCOMPLETE`. That includes jobs which lost nothing, the cost of refusing where two readings remain; their share was not counted.

## Not detected

Before a job's first listing: parts that are deleted or unmounted while their worker runs, a block-level snapshot from after the worker's previous start,
and a worker that finished its parts and was replaced over a minute before any other machine finished one.

## Independent review

A model that had not written the design reviewed it. The invariant is that a job succeeds only with every part that a listed worker has had, unless a seal, a count or an operator says otherwise.
Five real workers, each with its own bind mount at one input root, gave these outcomes:

| Case | First version | Now |
|---|---|---|
| An export runs across the replacement, and the other parts are written 61 s later | **Succeeds with 10 of 20 edges** | Refused |
| The exporter's clock is an hour ahead | **10 of 20** | Refused |
| The remaining part is touched | **10 of 20** | Refused |
| One of two parts is restored with its old time | **20 of 30** | Refused |
| The input disk was unmodified at the worker's start, and is replaced | **20 of 30** | Refused |
| An input root is added | **Refused** | Succeeds |
| A container restarts with a new data directory and the same input volume, without parts | **Refused** | Succeeds |
| All nodes restart in new mount namespaces; a worker joins; an exact count; a confirmation | Succeeds | Succeeds |

The first four came from the two comparisons of modification times, which are deleted. I looked for a fact to replace them, and found none: a machine can finish its parts and lose them
before any other has begun, so no observation of the survivors dates an export. Directory birth times, a stamp on each worker and a new marker all fail on that case.
A change therefore holds until a declaration, which is the first option that the table above rejects. Its cost is one `confirm-workers` per replaced disk for unsealed inputs without a count.
A worker that stays down already needs an operator, and `cluster status` now shows the change before a job meets it.

The fifth came from taking equal birth and modification times as unknown, which they are on a new disk. The type of the file system now decides that.
Mounts are compared by path, so another list of roots is no change. An empty data directory exempts the input mounts that are identified as unchanged and do not have it.
From reading: the 66th change evicted the first, and so lifted its refusal. The changes now merge into one for all paths.

The original reproduction was refused in 3 of 3 runs. A generated night of 40 jobs on four workers kept the digests of release 3.0.0 after an upgrade, with one and two copies and without `min_records`.
After a disk was replaced, all 40 jobs succeeded with two copies. With one copy 14 were refused, and all succeeded once that machine had exported again.
No test failed without the incarnation check of a listing request, so one was added. A real reboot was not tried; the identity has no device number or mount id.
