# Nearly full disks

## Problem

In simulation seed 736646, one of 5 workers lost power and two accepted jobs filled the other 4 disks. After the worker returned, all
free space was on one machine. A block needs two, so a job failed with `INSUFFICIENT_DISK`. That was one seed in 70,000, so the first
step was a scenario, `FULL_DISKS`, in which it is common: **151 of 2,000 seeds failed** with the old code.

## Steps

Each row includes the earlier ones. The scenario's rule for allowed refusals learned about retained results after the first row.

| Change | Failed seeds | What the remaining failures showed |
|---|---|---|
| Move replicas from disks that the driver believes full to the holders of a blocked block; delete unplanned blocks; then run one stage at a time | 71 of 3,000 | The driver's limit for a disk was its stored bytes at a failure, which included the other copies that were about to fail, so no disk seemed full. Also, a result's third replicas took the space that the last round's second replicas needed for its commit. |
| Mark a disk as full until a write succeeds; postpone the result's third replicas | 7 of 4,000 | Moves went to a target that was full itself. Rounds that had run ahead left no space for an earlier round's manifest. A disk that had been full for a moment was never tried again. |
| Move only to the holders of one block; discard stages after the first uncommitted round; try marked disks in turn | 24 of 8,000 | Worse. A task whose output spans several disks failed up to 120 times with half of the space free: each guess cost a whole attempt. |
| Workers report their free bytes with every attempt status; an open block counts as 8 MiB | 0 of 8,000 | |

The wrong guess was that failures tell the driver enough. The report costs no message while disks have space. Only workers with
a full disk, and the holders of the job's blocks for 2 s after a failed write, are polled for it. The mark stays, as a smaller penalty, because a
quota or a file size limit fails writes while the file system reports free space.

With the last row's code, leaving out only the moves failed 104 of 2,000 seeds. Leaving out only the discarding of stages after
failed writes failed 1 of 12,000, because a job whose workers are all in their backoff already took that path.

## Admission

The leader granted the sum of the disks less the retained results, although space on one machine alone holds no block. It now grants at most
twice the space outside the emptiest machine. That made a capacity of 0 common with one machine up, and exposed an older fault (`FULL_DISKS` seed
109004): a request was clamped to the capacity, then found to be covered by the job's reservation of 0, and granted without a look at other jobs.

Not built: moving retained results, or one job's blocks for another job. Both need the leader to start drivers for the purpose.
An accepted job [waits for the space](bugs/admission/bug-1362-full-disks-fail-accepted-job.md) instead. docs/guarantees.md states what remains.

## A deleted replica

`FULL_DISKS` seed 26798 left an accepted input block on one machine. A task found a surplus replica deleted, read another one, and reported the
first as missing when it ended 2 s later. Meanwhile a move had put a new replica on the same worker, and the driver deleted that one. Repair could
always have done the same; moves made it likely enough to see. A replica now has a sequence number, and reports from earlier requests do not apply to it.

## Fresh seeds

161,000 further seeds (40,000 of `FULL_DISKS`, 1,000 wide ones) had 6 failures: 109004 above, and these.

| Seed | Cause | Fix |
|---|---|---|
| `FULL_DISKS` 200907 | A job kept its third input replicas, which it had not reserved, while another timed out | A driver that sees most disks full drops them without a failed write |
| `FULL_DISKS` 211597 | Three replicas of large manifests took 11% of the disks | Manifests drop to two replicas with the input. Plans still do not count them. |
| `FULL_DISKS` 216846 | Reruns of rounds 1 and 2 went on after round 4 had committed, and kept their inputs. Copies of the output of failing attempts counted as progress, so the stall was not noticed. | A commit withdraws the reruns that it makes unnecessary; a copy does not end a stall on full disks |
| 1008592 | At the cap, the finished part of a recomputed result got third replicas, and the rest had no room | Third replicas wait until the whole result is available |
| 1036471 | The checker. Faults corrupted two of three input replicas, and the driver deleted the third as surplus just before the acceptance committed. `INPUT_LOST` was allowed only for a deletion after it. | The same rule applies before the commit |

A model that had not written the checker's change read its description against the code and approved it. It noted a weakness of both versions: the count of lost replicas
is cumulative, so two losses that were already repaired also excuse a deletion.

At 48864ac, 132,000 new seeds had no failure: 1200000-1299999, `FULL_DISKS` 400000-429999 and wide 200000-201999. At ca1c31b, 25 fault schedules on real
processes (51001-51025) had no violation. Their full disks are file size limits, so moves between disks have run only in the simulation.

Seed numbers reproduce only at the commit where they were found, because every change of the driver shifts the events.
