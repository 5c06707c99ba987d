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

## What failed

My first version held a task back until its record arrived. An existing test pauses a worker between its inventory and that request, and the load then waited for a timeout of 5 s. A task now starts once its holder is late, and still adopts a late reply.

The product's algorithms plan one task per stage for inputs that a simulation can afford, so my first test on real nodes measured 0 of 0 tasks. `RepartitionAlgorithm` gives it wide stages.
