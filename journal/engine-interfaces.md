# Interfaces and files of the engine's parts

Part of [the engine's design](engine.md), whose table names the parts A to L. These signatures have not been compiled. They land first, in one commit, with the appended components
and their defaults, so that each part can test against fakes. A part may add to the types that it provides. Packages are relative to `com.bilwater.winnow`.

## Transport and heap: A provides

```java
// core.memory. Thread-safe, and never blocks. A child also charges its parent.
final class MemoryAccount {
  MemoryAccount createChild(String name, long maxBytes);
  boolean tryReserve(long byteCount);
  void releaseBytes(long byteCount);
}

// protocol.transport. RpcClient keeps its methods, and RequestHandler its own thread.
interface RpcClient<M> {
  /** Never blocks. The message may be lost or overtaken. */
  void sendMessage(String address, M message);
  /** Never blocks. A failure to connect arrives as a reset. */
  MessageStream<M> openStream(String address, M request, StreamPriority priority, StreamHandler<M> listener);
  void addDisconnectListener(Consumer<String> listener);
}
// RpcServer: void start(RequestHandler<M> calls, FrameHandler<M> frames), and RpcClient<M> getClient(), which shares its connections.
/** Runs on the event loop, like every StreamHandler method, and must not block. */
interface FrameHandler<M> {
  void handleMessage(M message, int encodedBytes);
  StreamHandler<M> acceptStream(M request, MessageStream<M> stream);
}
enum StreamPriority { TASK, COMMIT, REPAIR, BACKGROUND }
/** Thread-safe. Headers and data of one direction arrive in order. */
interface MessageStream<M> {
  void sendHeader(M header);
  /** The loop fills granted buffers in order. A grant before the first flush travels with OPEN. */
  void grantCredit(MemorySegment buffer, long recordCount);
  /** Returns false, and sends nothing, unless the pages fit the next credit. Owns them until onSent runs. */
  boolean trySendPages(MemorySegment pages, long recordCount, Runnable onSent);
  void endStream(M trailer);
  /** Once this returns, the loop touches no granted buffer. */
  void resetStream(Reason reason);
}
interface StreamHandler<M> {
  void handleHeader(M header);
  void handleCredit(long byteCount, long recordCount);
  void handlePages(MemorySegment pages, long recordCount);
  void handleEnd(M trailer);
  void handleReset(Reason reason);
}
```

`DriverEnvironment` gains `sendToWorkers(List<Envelope>)`, and `JobDriver` gains `handleMessage(Message)`. Until A lands, `sendMessage` is a `callAsync` whose reply is ignored.

## Policy: E provides, in `server.policy`

```java
// WorkerInfo appends String zone, which is empty if not configured.
record Holder(String address, long incarnation) {}  // protocol.message; replaces BlockQuota.Holder

final class Topology {
  static Topology create(Collection<WorkerInfo> members);
  List<WorkerInfo> listCell(String workerId);
  List<List<WorkerInfo>> listGroups();
}
enum WorkerUse { TASK, FIRST_REPLICA, FURTHER_REPLICA, RELAY, DRIVER }
final class WorkerEligibility { static boolean isEligible(WorkerInfo worker, WorkerUse use, ClusterView view); }
final class ReplicaPlanner {
  /** Best first, on machines without a holder. Without holders, the targets of a first replica. */
  static List<WorkerInfo> listTargets(
      Topology topology, WorkerInfo writer, List<WorkerInfo> holders, Predicate<WorkerInfo> hasCapacity, int maxCount);
  static boolean isSpreadSufficient(Topology topology, List<WorkerInfo> holders, int replicaCount);
  static List<WorkerInfo> listSurplus(Topology topology, List<WorkerInfo> holders, int replicaCount);
}
// B provides. ClusterView appends long activeWorkMillis, and JobAssignment appends int firstGroupIndex.
final class WidthPolicy { static int chooseSlotCount(long workMillis, long activeWorkMillis, int clusterSlotCount); }
```

`ClusterView` moves to `server.policy`. The width is a preference: `Planner` still uses more slots where a job would otherwise be refused.

## Batches, relays and listings: B and C provide

```java
// B, protocol.api: the body of POST /v1/batches/submit. JobAssignment appends @Nullable Holder lister.
record BatchSubmission(String batchId, String submissionId, List<BatchJob> jobs) {}
record BatchJob(SubmitRequest request, @Nullable FileSetDigest pendingOffer, @Nullable FileSetDigest pendingSideOffer) {}

// C, RelayMessage. A recipient handles sharedPart and then its payload, and reports through the relay that it came from.
record Envelope(Holder recipient, byte[] payload) {}
record Scatter(Holder origin, long scatterId, byte[] sharedPart, List<Envelope> envelopes) {}
record Gather(Holder origin, long scatterId, List<byte[]> payloads) {}
interface RelayTree {
  void scatterMessages(@Nullable Message sharedPart, List<Envelope> envelopes);
  /** A repeated report goes directly to its origin. */
  void sendReport(Holder origin, Message report, boolean repeated);
}

// C, ListingMessage. ListParts and PartList stay, for a worker that the driver asks directly.
record ListingQuery(JobLease lease, long queryId, Holder driver, String location, MarkerRequirement requirement, long maxListingBytes) {}
record RequestListing(ListingQuery query, List<Holder> workers) {}
record ListLocations(List<ListingQuery> queries) {}
enum ListingState { PARTIAL, COMPLETE, PENDING, FAILED }
record ListingPage(JobLease lease, long queryId, Holder worker, int pageIndex, ListingState state, @Nullable FileListing listing, @Nullable Reason failure) {}
```

## Adoption: D provides

```java
// F, MembershipMessage: the reply to RegisterWorker. JobAssignment appends long catalogVersion.
record Registered(List<JobLease> currentLeases) {}

// driver.commit. JobAssignment and AcceptJob append long loadId, which is 0 for older jobs. JobAssignment also appends @Nullable ManifestPointer loadPlan.
record LoadPlan(long loadId, String listingSha256, List<LoadedSource> sources, List<String> homeWorkerIds, List<ClusterLimits> tiers, int slotCount)
    implements Manifest {}
record RecordLoadPlan(JobLease lease, long loadId, ManifestPointer plan) implements CatalogMessage.DriverRequest {}

// protocol.message. Attempt appends @Nullable TaskKey key and int stageIndex. BlockKind appends OUTPUT_RECORD, whose block id is the attempt id.
record TaskKey(long high, long low) {}
record OutputRecord(TaskKey key, int stageIndex, long attemptId, TaskOutput output) {}
record OutputEntry(TaskKey key, int stageIndex, long attemptId, long digest) {}
record PutOutputRecord(JobLease lease, OutputRecord record) {}
record GetOutputRecords(JobLease lease, List<Long> attemptIds) {}
record OutputRecords(List<OutputRecord> records) {}
/** Replaces the driver's ListBlocks. The first page raises the fence. */
record TakeOver(JobLease lease, Holder driver, long firstBlockId) {}
record InventoryPage(
    JobLease lease, Holder worker, BlockList blocks, List<OutputEntry> outputs, List<RunningAttempt> attempts, @Nullable CapState cap, long nextBlockId) {}
record RunningAttempt(long attemptId, TaskKey key, int stageIndex, long bufferedRecords) {}
```

`listingSha256` covers the path, size, version and change time of every part of both inputs, and the machine of a distinct part. `nextBlockId` is 0 on the last page.

## The cap and blocks: I and J provide

```java
// protocol.message. The version comes from DriverContext.createId.
record CapShare(long version, long incarnation, long totalRecords, long storedRecords, List<String> siblingIds) {}
/** A count of Long.MAX_VALUE stands for a file of unknown size. */
record CapState(@Nullable CapShare share, long storedRecords, long bufferedRecords, long freeDiskBytes) {}
record Target(Holder holder, @Nullable CapShare share) {}
/** Replaces Attempt.quota. */
record WriteGrant(
    long firstBlockId, int blockCount, long sequence, long catalogVersion, RecordCap cap, List<Target> targets, List<Target> copyTargets, boolean durable, boolean borrowing) {}

// storage.store. Thread-safe; never waits.
enum CapUse { BLOCK, BUFFER, BORROWED_BUFFER }
final class CapLedger {
  void applyShare(JobLease lease, CapShare share);
  @Nullable CapReservation tryReserve(CapUse use, long minRecords, long maxRecords);
  CapState getState();
}
interface CapReservation extends AutoCloseable { long getRecordCount(); void shrinkTo(long recordCount); }

// BlockMessage. A write is OpenWrite, the header WriteAccepted or a reset, pages, EndWrite, and BlockStored.
record OpenWrite(
    JobLease lease, long blockId, long sequence, long catalogVersion, @Nullable CapShare share, BlockKind kind, long minRecords, long maxRecords, boolean durable, boolean early) {}
record WriteAccepted(long reservedRecords) {}
record EndWrite(int checksum) {}
record BlockStored(BlockInfo block, Holder holder, int fencedEpoch, boolean durable) {}
// A read is OpenRead, and then a PageRange header before each group of pages. StoreBlock appends the share and the priority.
record OpenRead(long jobId, List<BlockSlice> slices) {}
record CreditRequired(long byteCount, long recordCount) {}
```

`ShareTable`, pure and in `server.policy`, has the driver's rules for shares. A driver counts a `BlockStored` only if `fencedEpoch` is its own epoch, or the block was allocated in that epoch.

## Stages and tasks: K and H provide

```java
// TaskMessage. StageContext is the sharedPart of a Scatter.
record StageContext(JobLease lease, int stageIndex, String type, int algorithmVersion, List<LocatedRun> broadcast, List<Holder> addresses) {}
record RunStage(
    JobLease lease, Holder driver, long sequence, long confirmedReportSequence, @Nullable CapShare share,
    List<Attempt> started, List<Long> cancelledIds, List<Long> dequeuedIds, List<Long> claimedIds, List<AttemptUpdate> updates, @Nullable DeleteBlocks deletions) {}
record AttemptUpdate(long attemptId, @Nullable WriteGrant grant, List<LocatedRun> relocatedRuns) {}
/** Repeats every status and replica that no RunStage has confirmed. */
record StageReport(
    JobLease lease, Holder worker, long sequence, long appliedSequence, CapState cap, List<AttemptStatus> statuses, List<BlockStored> replicas, boolean idle) {}
// AttemptStatus appends @Nullable AttemptWait wait and long countedRecords. State appends PAUSED, WAITING and EVICTED.
sealed interface AttemptWait {
  record ForRun(Run run, long offset) implements AttemptWait {}
  record ForTargets(List<Holder> refusers, long recordCount) implements AttemptWait {}
  record ForCap() implements AttemptWait {}
}

// H, storage: how readers and writers reach the attempt. It replaces their Runnable cancellationCheck.
interface AttemptControl {
  /** Throws if the attempt is cancelled or evicted, and may yield the core. */
  void checkCancellation();
  /** Reports the wait, releases the core, and returns the driver's answer. */
  AttemptUpdate awaitUpdate(AttemptWait wait);
}
```

`DeleteBlocks` appends ranges of block ids. A worker applies a `RunStage` with an old sequence only for its starts, cancellations and deletions, which carry their own order.
Until K lands, `UpdateAttempts` carries the share and the updates, and `AttemptStatuses` the `CapState` and the replicas, so that I and J do not wait for it.

## Files

Packages are under `server` unless they start with a module. A part owns its files' tests too. A file that changes owner between the steps passes on when the earlier part has landed.

| Part | Owns |
|---|---|
| A | `protocol.transport`, `MemoryAccount`, `StreamSelector`, `RelayingClient`, `FailureObservingClient`, `CatalogBoundClient`, `RoutingWorkerClient`, `RequestRelay`, `PeerChannel` |
| B | `coordinator.api`, `coordinator.term`, `coordinator.admission`, `BatchTable`, `SubmissionChecks`, `DriverPlacement`, `WidthPolicy`, `client`, `cli.batch`, `python` |
| C | `worker.relay` (new), `worker.input`, `InputLister`, `InputMonitor`, `MarkerPoll`; in `driver.input`: `WorkerPart*`, `SourceLocator`, `CopyComparison`, `UnlistedWorkerMonitor` |
| D | `driver.phase` except `Replanner`, `driver.commit`, `driver.schedule`, the rest of `driver.input`, `Inventory`, `storage.store`, `WorkExecutor` |
| E | The rest of `policy`, `driver.cluster` and `driver.output`; `coordinator.repair`, `Admission` |
| F | `worker.membership`, the rest of `worker.health`, `EpochFences`, `coordinator.fleet`, `coordinator.health`, `DriverSupervisor`, `RegistrationQuorum`, `cli.node`, `Timeouts` |
| G | The module `simulation`, and the rest of `runtime` |
| H | The rest of `worker.task`, `Replanner`, the programs in `algorithms` |
| I | `storage.write`, `storage.replication`, `storage.store`, `BlockRequestHandler`, `driver.output`, `QuotaAllocator`, `CapacityReclaimer`, `ShareTable` |
| J | `storage.read`, a new handler for read streams, `BroadcastCache`, `ReplicaClient`, `RemotePartSource`, `ComputeContext`, `Lineage`, `RunTask` |
| K | `worker.dispatch`, `worker.driverhost`, `worker.relay`, `TaskService`, `AttemptDispatcher`, `AttemptTable`, `TaskAttempt`, the driver's `TaskScheduler` |
| L | `driver.input`, `LoadPhase`, `LoadCapacity`, `InputTask`, `WorkerSelector`, `SpeculationPolicy`, the planners in `algorithms` |

No part owns `protocol.message`, the rest of `coordinator.catalog`, `Leader`, `WorkerRequestHandler`, `WorkerNode`, `CoordinatorNode`, `JobDriver`, `DriverContext`, `StorageService`,
the model-based simulation or `RequestBudgetTest`. Each edit of those is a small commit of its own, and so is a part's call in another's file: B's of `WidthPolicy`, E's of `--zone`, and H's of the new attempt states.
