# Adopting the work of a failed driver

This entry builds [engine-recovery](engine-recovery.md), and records where the result differs from that design.

## Problem

A successor driver deleted every uncommitted block. A forest is accepted after three quarters of its time, so killing its driver's host at 40 s made the production night take 121 s instead of 70 to 82 s.

## What was built

A task's key is a hash of all that determines its output (`TaskKeys`). A worker keeps a record of each output under that key. A successor plans as any driver does, and looks each key up before it launches the task.
Keys make that safe. It gains something only if the successor plans the same tasks, and three decisions depend on timing: the splits of the load, the limits, and the locality groups of each stage.
Each is a **plan record**, which the driver gives to three other machines.

| Question | The design | Built | Why |
|---|---|---|---|
| Where is the load plan? | In the log, after a second of loading | On three workers | No log entry, no stored format and no window without it. It is only needed if workers survive |
| How does it get there? | | With the first attempts that depend on it | No message, and it arrives no later than the work that it describes |
| Locality groups | A label of the plan, which binds each load task to a home worker | Still the writer's index; each stage's groups are a plan record | Binding would have changed the scheduling of every healthy job, and each stolen task would have had a wrong label |
| Where is an output record? | A block, with a copy in the cell | In the heap, within a sixteenth of it | A file and a message per task, for the case that a worker restarts and the driver then fails too |
| Who copies a record? | Every writer | The driver, for the tasks of its own machine | Every other record has two holders already: its worker and the driver |
| The load id | Random, and logged with the acceptance | The hash of the load plan | Later keys contain the digests of all earlier stages, which manifests have. So the acceptance needs no id |
| Producers' digests | One per input run | One running hash of all earlier stages | 1,000 reducers would hash a million digests |

## Traps

- **A listing without the dead host.** The version of a `worker://` part joins those of all its copies, so one digest of the listing never matches after a failure. `ListingFingerprint` has one per holder,
  and requires an unchanged copy of each part.
- **A rerun of a load task ignores change times,** and is trusted only because its driver compares the digest. If that driver died first, its successor would adopt unchecked rows. Such attempts leave no record.
- **A load without change times** is adopted with its duty: the plan says that the second reading must follow.
- **Uploads are loaded again.** Nothing proves what the earlier chunks contained. After the acceptance their rounds are adopted like any others.
- **A record can be on another worker than its block.** Blocks that no record names are therefore deleted only once every worker has answered or is lost.
- **Unadopted blocks have no known checksum,** so rebalancing must not copy them. `BlockTable.getBlocks` hides them.
- **A record with missing blocks** is adopted only if its stage had finished. Then its readers may have finished too. Otherwise the task runs at once, instead of after the rest of its stage.

## Running attempts

| Option | Decision |
|---|---|
| Holders accept the writes of older epochs, as designed | No driver would know the blocks of an attempt whose worker it cannot reach, and they would fill the cap until the job ends |
| The attempt finishes alone, and a second inventory finds its output | It could get no further grant, no new location of an input, and no duplicate |
| **The takeover moves the attempt to the new lease, before the fence** | **Chosen.** Fences stay strict. The price is that an open block on another worker still fails its writer |

The inventory lists each such attempt with the block ranges of all its grants. `AttemptOwner` makes that list complete: it rejects a grant whose issuer has been replaced.
The successor enters the attempt in its ordinary table at once, under an `OrphanTask`, so its buffers are charged before anything starts there. The task with its key later replaces that placeholder.

- **A successor's cap starts at the floor,** so the orphans' buffers would fill every machine and no inspection could start. Attempts therefore carry the buffer limit that their driver had proven.
- **An orphan gets no grant,** because pages sized for the floor would stay small for the whole job. One that is blocked for 3 s is cancelled, since it may hold what an earlier stage needs.
- **An attempt can end during the takeover.** If it were both running and offered, its blocks could be adopted and then held again as unadopted, and so be deleted. The worker lists it only as running.

## What failed

My first version held a task back until its record arrived. An existing test pauses a worker between its inventory and that request, and the load then waited for a timeout of 5 s. A task now starts once its holder is late, and still adopts a late reply.

Adopted tasks at first had no run time, so a stage had no measure for its stragglers, and an inherited attempt of 60 s was never duplicated. Records now have the run time.

The product's algorithms plan one task per stage for inputs that a simulation can afford, so my first test on real nodes measured 0 of 0 tasks. `RepartitionAlgorithm` gives it wide stages.

## Measurements

All runs shared a busy machine. "Repeated" counts the load, map and reduce tasks that a survivor had finished and that started again. It omits tasks with a block that only the killed machine had.

| Test | Kills | Repeated |
|---|---|---|
| `DriverKillTest`: the real driver on modelled workers, 4 jobs, after every event of the driver | 1,195 | 0 of 95 GB of task input |
| `DriverKillSimulationTest`: real nodes, 3 jobs, after every 53rd event | 870 | 0 of 11,880 map and reduce tasks; at most one load per part on the survivors |

Every result had the expected digest. On real nodes a task counts as finished once it has read its input, while its last block is open, so that figure includes running attempts.

With real processes, one of 8 workers was killed when three quarters of a forest's load tasks had finished; the forest had 160M edges. Each row is one run, so compare only within a row.

| Version | Healthy | With the kill | Workers' CPU seconds | Survivors' block bytes deleted |
|---|---|---|---|---|
| Release 3.0.0, on 3 cores | 9.3 s | 17.9 s | 20.8 and 39.7 | 100% |
| Finished output adopted, on 3 cores | 13.2 s | 13.6 s | 36.7 and 36.2 | 2% |
| Running attempts too, on 5 cores shared with other tests | 8.3 s | 10.7 s | 26.9 and 31.9 | 2% |

These tasks are shorter than a change of driver, so the rows do not show what running attempts gain. `RunningAttemptTest` does: a reduce task of 10 s ends within 12 s although its driver fails after 3 s, and again after 6 s.

A healthy job sends no further message, and adoption needed no change to the bounds of `RequestBudgetTest`. I did not time its hashes and records in a healthy night.

## Not built

- A successor repeats the listing, the comparison of copies and the hashing of a result's prefix. The counts above omit those. It [does not wait](fault-time.md) for the failed host's listing.
- Only the records of the host's own machine are copied. If its rack fails with it, the other finished tasks of that rack run again, although their blocks have replicas elsewhere ([bug 941](bugs/waits/bug-941-restarted-rack-repeats-its-load.md)).
