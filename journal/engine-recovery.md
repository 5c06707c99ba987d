# Adopting finished output, and resuming readers

Part of [the engine's design](engine.md). [adoption](adoption.md) has what was built instead of the logged plans, labels and record blocks below.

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

A **task key** is a 128-bit hash of the catalog and job ids, the release, the algorithm's version, the **load id**, and the stage and task indexes. The load id is random, and names one load plan,
which determines every load task. A file's path and version would not: distinct `worker://` parts share both across machines. Any other task adds the `ClusterLimits`, which size its pages, its arguments,
and each input and broadcast run with the digest of its producer. Manifests have those digests, so keys survive a commit. No address, block id or epoch enters a key. A partial reload has none.

When an attempt ends, its worker writes an **output record**: the key, blocks with their checksums, run table, summary and digest. It is a small block of its own kind, without an fsync, because a raw block counts as an uploaded chunk.
Blocks are copied before it exists, so it is stored on the writer and, for round output, on one machine of its cell. A restarted worker still offers what it had finished.
That matters for `worker://` parts with one copy, whose only holder would otherwise load them again.

## Takeover

1. The successor fences the workers through the tree. An older epoch can then start, cancel and delete nothing. **Its attempts keep running,** and may write and copy their own blocks: the ids are unique, and [their holders](engine-cap.md) enforce the cap.
   A restarted worker gets the current epochs with its registration, and changes no block before that. Otherwise a paused driver could delete, as a losing duplicate, what its successor has since committed.
2. Each worker returns, in pages, its keys with their digests, its running attempts, and its replicas. Full records are fetched when their stage is planned, so that the heap holds one stage's.
3. The successor replays the committed manifests, and then plans as any driver does. Before it launches a task it looks up the key: a finished task is adopted, and a running one reports to it.
   It does not wait for silent workers, and adopts late answers if the task is still open. It takes the blocks of one attempt, because attempts cut blocks differently.
4. **A record proves no replica.** One counts only if its holder's present incarnation has confirmed it after the fence, with the record's checksum. It is durable only if that process has fsynced it.
5. Nothing is deleted before the manifests are replayed, and nothing that they reference. Other output without a matching key is deleted when the plan has passed its stage, or when `CapacityReclaimer` runs.
   Orphaned attempts are cancelled by the same rule, the latest stage first. A job that queues for disk space discards everything, as today.

An adopted task whose blocks are gone is rerun only if something still reads them. Two records with one key and different digests fail the job, as a differing rerun does today.
An old epoch's commit cannot race with these deletions: the log either has it before the successor's assignment, or rejects it.

## The successor must reach the same plan

Keys make adoption safe, but it gains nothing unless the plans are equal. Reading the driver showed three inputs that differ after a failure.

| Input | Change |
|---|---|
| The splits depend on the holders that answered, the busy cores and the driver's heap | A **load plan** has the splits, layout, width and a digest of the listing. It is logged once the job has loaded for a second without acceptance, and otherwise its id goes with the acceptance. A successor lists again. Another digest, a lost plan or any restart of the load gives a new load id |
| The limits depend on the workers that are up | They are chosen after loading, and rounds start before acceptance logs them. So the load plan has the memory tiers to choose from, which hold while the plan fits the workers |
| `Run.localityGroup` is the worker that happened to run the task, and programs group runs by it | It becomes a label of the plan. A load task's is its home worker in the load plan, which runs it unless an idle one takes it. A task that reads a shuffle has its own index, and any other inherits from its largest input. Committed labels replay as stored |

The third is the trap. One rerun on another worker would change the next stage's tasks, and every key after it. `WorkerSelector`, `PrefixHasher` and `TaskScheduler` use the label as a worker index, and must use the real replicas instead.

## Readers wait

A run is the same for every attempt. A reader that has no reachable replica reports the run and its offset, gives up its core, and waits. The driver reruns the producer, compares the digest, and sends the new locations to all readers of that run.
The reader continues at its offset in the run. Waiting readers of two jobs can hold the memory that each other's reruns need, and an orphan has no driver that knows its runs.
So the **worker** evicts waiting readers and orphans, of any job, when a queued attempt lacks their memory or buffered records. That is no failure of the task. The wait ends with `wait-timeout`, like any other.

A writer whose remote target dies still fails, because its records are gone. That happens only where the cap binds, and such tasks are short.

A replan keeps committed rounds, as it does for k-means: the programs of forests and matchings must implement `ReplannableProgram`, and so must the wrappers in `algorithms.names`.

## Priority

Every long computation calls `checkCancellation` within milliseconds. That call also yields the core: to a higher priority at once, and after a time slice to a job of equal priority that has had less CPU time on this worker since both were runnable.
No algorithm changes, and no work is lost. A thread never yields while it holds a `MetadataPermit`, a `DiskPermit` or a lock that other tasks take. A paused attempt reports that state, which stops the driver's progress timeout and speculation.

A paused task keeps its memory. If an urgent task does not fit beside it, the driver first tries another worker. Otherwise the worker evicts the lower task that has run least, and a task is evicted at most once.
Writing the paused task's memory to disk would lose no work, but needs its streams to be quiet. Build that only if evictions show in a measurement.

## Checks

Kill the driver's host at every event of a seeded job, and count the survivors' finished tasks that run again: the target is under 5%, and a healthy plan gives none. Mutate each component of the key, and require a miss.
