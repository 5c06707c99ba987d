# Adopting finished output, and resuming readers

Part of [the engine's design](engine.md).

## Problem

A successor driver cancels every attempt and deletes every uncommitted block. The production forest is accepted after three quarters of its night, so a kill of its driver's host restarts it.
A reducer fails when any of its sources dies: with a kill every 2 s a forest took 3 times as long, or committed nothing in 84 s. And nothing preempts a task, so an urgent job of 0.5 s took 43 s.

## How a successor knows what an output is

| Option | Decision |
|---|---|
| Log each finished task | The log must not grow with tasks |
| A standby driver that mirrors the reports | Doubles the reports, and both can die in one rack |
| Name output by stage and task index | Wrong as soon as a successor plans differently, and nothing would notice |
| **Name output by a hash of all that determines it** | **Chosen.** A different plan can only miss |

A **task key** is a 128-bit hash of the catalog and job ids, the algorithm's version, the task's arguments, and the identity of its input. For a load task that is the layout, and each split's file, version and range.
For any other task it is each input and broadcast run, with the key and digest of the task that wrote it. No address, block id or epoch enters it.

When an attempt ends, its worker writes an **output record**: the key, blocks with their checksums, run table, summary and digest. The record is a small raw block, and follows every copy of the attempt's blocks.
So it outlives the writer wherever the data does, and a restarted worker still offers what it had finished. That matters for `worker://` parts with one copy, whose only holder would otherwise load them again.

## Takeover

1. The successor fences the workers through the tree. An older epoch can then start, cancel and delete nothing. **Its attempts keep running:** their block ids are unique, and [their holders](engine-cap.md) enforce the cap.
2. Each worker returns its keys with their digests, its running attempts, and its replicas. Full records are fetched when their stage is planned, so that the heap holds one stage's.
3. The successor replays the committed manifests, and then plans as any driver does. Before it launches a task it looks up the key: a finished task is adopted, and a running one reports to it.
   It does not wait for silent workers, and adopts late answers if the task is still open.
4. Output without a matching key is deleted when the plan has passed its stage, or at once if a reservation is refused. Orphaned attempts are cancelled by the same rule, the latest stage first.

An adopted task whose blocks are gone is rerun only if something still reads them. Two records with one key and different digests fail the job, as a differing rerun does today.

## The successor must reach the same plan

Keys make adoption safe, but it gains nothing unless the plans are equal. Reading the driver showed three inputs that differ after a failure.

| Input | Change |
|---|---|
| The splits depend on the holders that answered, the busy cores and the driver's heap | A **load plan** has the splits, layout and width. Today's input manifest has the same data, but only at acceptance. It is now logged while loading starts, unless the load takes under a second |
| The limits depend on the workers that are up | The load plan has them, and they hold while the plan fits the workers |
| `Run.localityGroup` is the worker that happened to run the task, and programs group runs by it | It becomes a label of the plan: a load task's is in the load plan, and any other task inherits that of its largest input. The scheduler still places tasks by the real replicas |

The third is the trap. One rerun on another worker would change the next stage's tasks, and every key after it.

## Readers wait

A run is the same for every attempt. A reader that has no reachable replica reports the run and its offset, gives up its core, and waits. The driver reruns the producer and sends the new locations to all readers of that run.
The reader continues at its offset. If the rerun finds no memory or capacity, the driver cancels the waiting reader that has done least. The wait ends with `wait-timeout`, like any other.

A writer whose remote target dies still fails, because its records are gone. That happens only where the cap binds, and such tasks are short.

A replan keeps committed rounds, as it does for k-means: the programs of forests and matchings must implement `ReplannableProgram`.

## Priority

Every long computation calls `checkCancellation` within milliseconds. That call also yields the core: to a higher priority at once, and to a job of equal priority that has had less CPU time on this worker.
No algorithm changes, and no work is lost.

A paused task keeps its memory. If an urgent task does not fit beside it, the driver first tries another worker. Otherwise the worker evicts the lower task that has run least, and a task is evicted at most once.
Writing the paused task's memory to disk would lose no work, but needs its streams to be quiet. Build that only if evictions show in a measurement.

## Checks

Kill the driver's host at every event of a seeded job, and count the survivors' finished tasks that run again: the target is under 5%, and a healthy plan gives none. Mutate each component of the key, and require a miss.
