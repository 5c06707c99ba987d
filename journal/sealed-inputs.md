# Sealed inputs and consumed markers

## Problem

Waiting for input caused 33 of the 363 journaled bugs. The leader, the workers' marker probe, the driver and both clients each judged
readiness from file times, with tolerances of a minute and an hour. None could recognize an export that had not begun, so
`--wait-for-input` on a reused directory succeeded at once with the previous night's export. Three wrong inputs also equal valid ones
([bug 206](bugs/input-detection/bug-206-undetectable-inputs.md)), so no rule about their bytes can refuse them.

Both faults have one cause: the facts were never recorded. This design records two. The exporter states the version and the parts
in a seal, and the catalog stores which marker each job has consumed.

## Who decides

| Option | Outcome |
|---|---|
| The probe runs the whole listing, and the leader merges the results | Rejected on paper. The leader is a second judge again, and a listing that is slower than the probe's timeout never ends the wait |
| A driver lists once a second | Rejected on paper. Each listing takes three log entries, or 43,200 in four hours |
| The probe reads only the marker. A driver lists for each new marker, with a doubling delay for an unchanged one, and at the deadline | Kept. An unchanged, incomplete export costs three entries a minute |

`ExportLister` is that listing, on the workers and in the Java client. Python has a copy. One comparison of times remains in it: an unsealed
marker that is over a minute older than a part. It can only delay a job, the manual promises it, and it covers an appending export that no job
has consumed. `UnfinishedExport`, the hour between workers, the scans in the probe and the deadline's extensions are deleted. That ends bugs 202, 224 and 238.
It also gives up the fixes of [bug 179](bugs/waiting-for-input/bug-179-export-without-parts.md) and its relatives where no job has consumed the old marker.

The deadline schedules one last listing. A first idea was to refuse a job whenever a listing returns it after the deadline, but that is the failed attempt of
[bug 339](bugs/waiting-for-input/bug-339-second-listing-with-down-worker.md), which refused a complete export. So a listing that ran across the deadline is followed
by another exactly if a marker has changed. That ends bugs 317 and 339 without restoring bug 354. The driver, not the catalog, turns the last
`INPUT_NOT_READY` into a refusal, because older logs contain returns after the deadline and must replay unchanged.

## What a seal means on the workers' disks

| Option | Outcome |
|---|---|
| Each machine seals its own parts, and every worker needs a seal | Rejected. A machine that was removed or has not joined is missed, and a new worker without parts blocks the night |
| One seal lists the parts of all machines | Rejected. It needs a step that sees every disk, and 2,000 copies of the whole list |
| Each seal names its shard, `INDEX/COUNT` | Kept. The driver needs one line per worker, and all shards prove that no other worker matters |

A seal without a shard is refused there. Treating it as shard 0 of 1 would accept the first machine that finishes.

A seal is text with counts in its first line, not JSON. A probe then reads one line whatever the part count, a truncated seal is detected, and
the JSON that S3 committers write into `_SUCCESS` cannot be mistaken for one. A job compares only the sealed parts that its glob selects, so
several jobs can share a directory. The comparison streams the seal and keeps one bit per listed file.

On four shared cores, sealing 200,000 local files took 4.6 s and 212 MiB, and gave a seal of 3.6 MB. As four shards of 50,000 files they loaded in 34 s;
after one holder was removed, the job was refused with that shard's index. One shared listing is still limited to 100,000 files, because it must fit a node message.

## When a marker is consumed

| Time | Outcome |
|---|---|
| At the listing | Rejected. A job that is refused for a wrong `--columns` could not be submitted again |
| At success | Rejected. After a night that failed, the next one would read the old export |
| At acceptance | Kept. It rides on the existing entry |

The identity is the marker's size and version, not its parts: new parts beside the old marker are a running export. It is compared for equality,
so no clock matters. Entries are per batch, because a night must stay retryable after an experiment has reused its export.
Two batches that both list one export before either is accepted both read it.

## Notes

The notes come from the load, not from the inspection's sample, so they cover every part and need no further request to S3. They are not in
`InputStatistics`, whose encoded state is also the stored output of a round.

## Independent review

A model that had not written the design reviewed it. The invariants are that a sealed job reads exactly the sealed names and sizes, and that a consumed marker ends no other batch's wait. No wrong answer was found.

Real workers with their own mounts ran jobs from the command line and from Python, on a shared path, as uploads, on the mock S3 server and on `worker://`:

- Intact exports ran with globs, single files, links, `..`, and names with spaces, percent signs and characters beyond ASCII.
- A missing, truncated or further part, an old token, a JSON marker, an unsealed holder and a lost or duplicated shard were refused.
- A consumed marker kept a job waiting beside new parts, on one of three machines, and across a failover at the deadline. A new marker during a failover ended the wait.
- Jobs that release 3.0.0 had left waiting succeeded after the upgrade. A sealed load survived the restart of a holder, and was refused if that holder's disk was replaced.

The mock reports no modification times, so a rewritten empty marker stayed consumed there. That is the ordinary case on S3 and had no test; it passes against S3Proxy.
The listing's own check of consumed markers and the check of a client's seal failed no unit test when disabled, and have one now.
The tests of a marker beside a worker's file and of one probe per job are restored. The other deleted tests asserted the deleted comparisons of times and extensions of the deadline.

The manual allowed a copy in any order, but an old file of the same size passes in a reused directory, so it now states that limit.
