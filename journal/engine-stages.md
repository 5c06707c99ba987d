# Control traffic per batch and stage

Part of [the engine's design](engine.md).

## Problem

Every job asks every worker for its parts: 16,000 calls at 200 workers, and 43% of all attempts once slow calls become tasks. An attempt costs six messages, and twelve through a dispatcher.
A job is narrowed only while the cluster has at most 156 cores, so on a large cluster the smallest job is the widest. Overload then replaces healthy drivers, 79 to 100 starts for 40 jobs, and each successor lists and loads again.

## Groups

`Topology` orders the machines so that neighbors are in different zones and racks, and cuts that ring into [cells](engine-replicas.md) of 4 and groups of 32. It is a pure function of the registered
workers, including those that are down, so a failure moves nothing. A join shifts the cells, and views differ, so messages name their recipients and no replica moves because of its cell. A job starts at a group that the leader chooses by load, and takes further groups in ring order as its width and its cap need them.

A message for more than 64 workers goes to one **relay** per group, and beyond 64 groups through a second level. Relays merge what returns. They keep nothing that matters: a worker keeps each report until the driver
has confirmed it, and the driver repeats its state through another member when a relay is silent. A relay sends once all of its members have reported, or after a delay of a tenth of the stage's age.
The tree adds messages. Its purpose is that a driver's host has 64 connections instead of 2,000.

## Batches and listing

- A batch is one request and one record, so it is submitted or cancelled whole. A large one goes through `FragmentWriter`. Each job that repeats a request id first passes `AttachmentCheck`.
- Large upload offers follow separately. Until then the job gets no driver, which would read whatever the workers have at the client's path. The batch has each offer's digest, and `UPLOAD_TIMEOUT` ends the wait.
- Drivers send their `worker://` locations to one worker, the batch's **lister**. It collects them briefly, and sends them down the tree in one message. A driver that gets no answer lists for itself through the same code.
- **The lister keeps no listing.** A driver gets only a pass that began after its request, because `AttachmentCheck` and `InputMonitor` rely on a new driver listing anew. Pages go on to the drivers as they arrive.
- Each worker answers in pages of bounded size, with its incarnation and, per location, its parts and marker, a failure, or "pending" for a hung mount. Silence is never an empty list:
  the driver asks such a worker directly. No slow call becomes a task, and `ListingEvidence` and `ExportMarkers` do not change.
- Jobs that wait for input have no driver. The leader's `MarkerPoll` asks each worker for all their locations at once. `CopyComparison` and `AttachmentCheck` still cost a call per job and holder, which the budget omits.
- The inspection fetches its samples concurrently. They are records, so they go directly to the inspecting worker. It also takes the size sample, since disk space is reserved before loading.
- A load task counts its first records without holding them, and reports that bound. It waits for the larger cap unless its present one allows full pages and blocks: under the floor it would store
  pages of at most 256 records for the whole job. This removes the count stage for all jobs, and its round trip for those whose cap does not bind.

## Stages

`RunStage` has what the tasks share once: the algorithm, the broadcast, the cap, and a table of addresses. Each worker's part has its attempts, their inputs and their targets, and any cancellations, deletions and confirmations.
`StageReport` has the attempts that have ended, the replicas that are confirmed, and the holder's charge. Neither has a reply. A worker holds back the report of a short attempt until its copies are confirmed or refused,
but for at most 20 ms, because the next stage waits for it. So a stage usually costs two messages per worker. An attempt that runs for over a second reports its progress once a second, in place of polls.
The driver confirms those reports at least every 10 s, and a worker cancels attempts after a minute without any driver's message. Messages can overtake each other through different relays, so both kinds
have a sequence number, and a worker still rejects the start of an attempt that it has forgotten.

Relays only concatenate. A sketch is part of an opaque summary, next to sums that a duplicate attempt would add twice, and the union must exclude a discarded load.
Merge sketches, per load id, only if the driver's heap shows the need. Relays never see a record, so they add no round.

## Width

A task should have at least 100 ms of work, and the window round trips that the cap forces count as work. Within that limit, the active jobs divide the cores in proportion to their estimated work,
and a job alone gets all that it can use. The width is logged with the [load plan](engine-recovery.md). It sets the number of tasks, not where they run: a worker that joins takes queued tasks as soon as reading their input costs less than their wait.

A **split is a task.** I considered cutting a running scan and giving its tail to an idle worker. The cut would depend on timing, so it would have to be recorded for lineage and adoption, and it would change the run counts that admission bounds.
Instead, a long scan is planned as several tasks per core, which share their broadcast tables on the worker. Those still queued move to the holder of another replica.

## Small shuffles

With 1,000 map tasks and 32 reducers, pulling opens 32,000 streams between mostly unconnected pairs. Pushing each partition to its reducer sends as many messages, and the loss of that reducer would lose a part of every map task.

**Chosen:** a map task keeps its output, and copies a small one whole to a **collector** in its group. That is an ordinary second replica, so it needs only a placement rule. A reader prefers the holder that has most of its ranges,
which makes 1,000 copies and 1,000 streams. With one reducer and a narrow stage, the collector is the worker that the reducer will run on. A collector merges nothing, so it is no round. A copy that the cap refuses is skipped.

## Idle workers and overload

- A heartbeat is one-way, once a second from 200 workers on. The leader answers when it has news, when a starting driver needs a fresh view, and every few seconds otherwise. A killed process closes its connections, so it is noticed sooner than today.
- A worker pings one neighbor per second, and only one that has sent nothing. Real streams and fsyncs supply the rates that the transfer and disk probes measured. A failure or an outlier starts today's full probes for the workers concerned.
- Before a worker confirms a durable block, it has stored a catalog position no older than the job's assignment. Five witnesses in different racks store every change at once, and the others within 30 s.
  `RegistrationQuorum` must then also wait for most witnesses, or all of them could be in the half that it does not await.
- A driver is replaced when its host's process has ended, or when the host is silent for a timeout that grows with the fleet's observed delay. Neighbors that reach the host extend that timeout once,
  since a host that is cut off from the coordinators can commit nothing. The other causes of `DriverSupervisor` stay.
- 1,000 workers on 375 cores can start in 45 s only with 12 to 17 CPU-seconds each, against about 35 now. The warm-up must shrink to the kernels, the cipher and one pass of the control path.

## Deleted when this is built

`WorkerPartCollector`, the count stage of `SourceLoader`, `chooseMaxSlotCount`, `AttemptDispatcher`, `NotificationQueue` (for the transport's accounts) and the package `worker.dispatch`.
