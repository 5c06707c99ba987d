# The cap beside a stopped worker

## Problem

The files of a stopped worker count against its machine's cap, and cannot be deleted. If the machine has other workers, release 3.0.0 used it anyway: after 30 s if the record
count was logged, 3 s later if it was unknown, and without the logged count after 15 s at the cap. Repairs assumed after a timeout that a silent worker held only the result.
[An earlier attempt](bugs/input-fraction/bug-197-planned-driver-change-cap.md) without those timeouts failed 11 of 192 simulated jobs, because plans had no reserve.

A new scenario, `SHARED_MACHINES`, runs a job with a result as large as its input at its smallest fraction, on 8 to 16 machines of two workers. One worker stops until the job has ended,
and in half of the seeds the driver stops too. With the timeouts, 175 of 500 seeds exceed the cap.

## Design

- An unknown count fills its machine, for drivers, exports and repairs, until the worker is listed or removed. A logged count is charged at once, and for as long.
- Stored and buffered records are separate facts. An unlisted worker may be paused with the attempts of an earlier driver, so its machine gets tasks only once that worker is down and refuses a connection.
  Without this exception, a part that only that machine has could not be loaded.
- Uploaded chunks have an unknown count until the input is loaded. So no count is logged for a worker with chunks before then.
- If any machine has several workers, plans omit one machine. From 32 machines on they already did. An accepted job that is planned again may use the reserve.

## Options

| Option | Why not |
|---|---|
| Plan with `machineCount - 1` | That changes the shares of tasks and blocks, and so can add rounds. The reserve only lowers the total capacity, whose refusal is `INPUT_FRACTION_EXCEEDED` |
| Check the reserve after planning | The planners choose the cheapest plan that fits, so a job would be refused although a plan with less storage exists |
| Delete the logged counts too | One stopped worker and a lost driver host would then fill two machines |
| A second replica above the cap | The cap is a promise, and the result is intact on the other holder |

## Results

| Scenario | Seeds | Failed |
|---|---|---|
| `SHARED_MACHINES`; every job succeeds | 2,000 | 0 |
| Mixed, now with outages of up to 70 s on shared machines too | 6,000 | 0 |
| Full disks; degraded workers; wide clusters | 1,500; 1,000; 100 | 0 |

The job of the earlier tests, 300,000 records on 8 machines, needs fraction 0.871 instead of at most 0.77. It is refused below that, with this value as the remedy.

**Wrong guess.** I expected that job to stall when a worker and the driver's host stop together, because two machines are then full. It succeeds; presumably because those machines
still hold their share of the input. With a stopped worker on four more machines, it waits until they return or are removed.

**Cost.** Such a job fails after `--wait-timeout`, where it formerly exceeded the cap. A result gets no new replica on a machine with a worker that stopped after the job's end.

## Independent review

A model that had not written the design reviewed it. The invariant is that no machine takes a capped record unless an upper bound of its count leaves room for it. No violation was found.

- **Rounds.** `ReservedMachineTest` plans forests, matchings and k-means for 4 to 31 machines. Of 1,686 jobs that fit without the reserve, 1,500 fit with it, and 186 are refused
  with `INPUT_FRACTION_EXCEEDED` and a remedy. None is refused for its rounds or memory. The grid is dense near the smallest fraction, so that share is no forecast. It has no named vertices.
- **Real workers.** On 8 machines of two workers at fraction 0.75, a night of 40 jobs at scale 0.01 gave the digests of release 3.0.0: without faults, with a driver's host and another worker killed, and with both still down.
  That run did not measure the cap; the simulation does.
- **Changed tests.** Fractions rose only where admission now refuses the old ones, and a test asserts that refusal. The deleted lower bound of 30 s described the deleted timeout, and a minute of further checks replaces it.
- **Disabled guards.** Of eight, four failed no test of the cap. The buffers of a paused worker and the reserve of a new plan have tests now. The other two concern uploaded chunks:
  `areChunksCharged` repeats a condition of `JobDriver` in the case that is now tested, and the charge in `RecoveryPhase` replaces an unknown count, which is already safe. Neither has a test of its own.

## Two stopped machines

With grants, a job on 8 machines of two workers failed at fractions 0.88 to 0.95 when its fullest worker and its driver's host stayed down. At 3faf3d6b it succeeded.

**Wrong guess.** I suspected the unused shares that a stopped worker keeps. Its logged count was exactly its records. The cause was the load's position: it used to run on the sibling of the driver's host,
so the full machine and the one with an unknown count were the same, and its records stayed readable. Now they are two, and the other six hold less than the five copies that the job needs.
With `worker://` parts, whose load is on another machine in both versions, both failed alike. So the weakness was old: a stopped host wasted its whole machine.

| Option | Decision |
|---|---|
| Load on the driver's machine again | No: it only hides this choice of victims |
| A fixed limit for a driver's host, which successors assume | No: the machine loses its capacity when the sibling stops |
| Log the host's count in advance, and keep the host within it | **Chosen**, for plans that leave less than a machine free. It costs such a job one or two log entries |

Successes at fractions 0.88, 0.90, 0.92 and 0.95, with 8 input sizes and 0 or 1.5 s between the kills:

| Input | 3faf3d6b | Grants | Logged host |
|---|---|---|---|
| Shared | 64 of 64 | 0 | 64 |
| `worker://` | 2 of 64 | 6 | 64 |

**A logged count could be too low.** A paused or partitioned worker returns with the same incarnation, and got larger shares while the removal of its count was still uncommitted. Had it then stopped together
with the driver, the successor would have charged the old count, and its machine could have exceeded the cap. The rule that the host needs covers this too: no share exceeds a count that the catalog has or may get.
Without it, the worker of `returningWorkerStaysWithinItsLoggedCountUntilThatIsRemoved` holds 16,242 records under a logged count of 0.
`SHARED_MACHINES` and the mixed scenario passed 1,000 seeds each.
