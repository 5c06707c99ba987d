# Bug 1: A rolling reinstall loses accepted input

Found by the model testers of the durability, history and operations areas.

## Symptom

Each worker was emptied and restarted after `cluster check` had exited with 0. Running jobs whose source was deleted failed with
`INPUT_LOST`.

## Cause

`ReplicaAudit` looked only at finished jobs, so it passed while drivers were still copying their input, or had not yet heard of
the restart.

## Fix

The leader gives each view a fingerprint of the membership version and the disk faults. A driver's progress carries the
fingerprint under which it counted its committed input and manifest blocks with fewer than 2 confirmed replicas. A replica is
unconfirmed until its worker's current process has listed it. `UnfinishedJobCheck` passes once that count is 0 under the current
fingerprint, and every live worker has sent a heartbeat since the check began. The latter covers a replaced process that still
shows as `UP`. Loading jobs take part, because their acceptance may be in flight. A minute without progress lists the job as
under-replicated, so the command always ends.

Waiting for the existing under-replicated count was rejected: it includes blocks just written, and does not reach 0 during a
night. The check does not read the input, which would mean reading every running job's input twice per reinstalled worker. So
corruption that no read or scrub has found yet can still combine with a reinstall.

## Tests

`InputReplicaTest.rollingReinstallKeepsTheInput` and `checkListsAJobWhoseInputCannotBeCopied` fail when the audit omits unfinished
jobs. All three scripts exit with 0.

## Cost

A check takes as long as the copies, and waits for a silent worker until it is `DOWN`. Views and progress reports have a new
component. A driver scans its block table once per tick, or less often above 5,000 blocks.
