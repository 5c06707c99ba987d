package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.Topology;
import com.bilwater.winnow.server.storage.replication.StoreLatency;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings every block to its target replication. This covers repairs, third replicas and what
 * writers leave: a worker is told to copy the block from a holder, or to fsync the replica that it
 * has.
 */
public final class Replicator {

  private static final int MAX_COPIES_PER_WORKER = 16;

  /** Fills the link between two workers, which carries a fraction of what either can. */
  private static final long MAX_COPY_BYTES_PER_LINK = 4L * WriteGrant.BLOCK_BYTES;

  /** Leaves a worker's network and disk to tasks and to the copies that a commit waits for. */
  private static final int MAX_REPAIR_COPIES_PER_WORKER = 4;

  /** The input's third replicas are copied to one in this many machines at a time. */
  private static final int MACHINES_PER_OPTIONAL_COPY = 16;

  /** For this long, those copies wait for idle targets while other jobs are active. */
  private static final long MAX_OPTIONAL_DEFERRAL_MILLIS = 59_000;

  private static final int MIN_SCANNED_BLOCKS = 32;
  private static final int SCANNED_BLOCKS_PER_MILLI = 50;
  private static final int MAX_UNPLACEABLE_BLOCKS = 256;
  private static final long COPY_RETRY_MILLIS = 100;

  /** Limits the searches for a second zone, each of which scans all workers. */
  private static final long SECOND_ZONE_RETRY_MILLIS = 100;

  /** The order in which blocks get requests. */
  private enum Priority {
    /** A commit waits for the replica. */
    UNCOMMITTED,
    /** A further failure would lose accepted input. */
    REPAIR,
    /** The third replica of a result, of a manifest, or of an input that was accepted with it. */
    REDUNDANT,
    /** A replica in a second zone, for which the job no longer waits. */
    SECOND_ZONE,
    /** Any other third replica of the input, which waits until no block needs a repair. */
    OPTIONAL
  }

  /** The unanswered requests to one worker. */
  private static final class PendingRequests {
    int copyCount;
    long copyBytes;

    /** The copies and fsyncs. */
    int storeCount;

    /** The bytes of the copies that other workers fetch from this one. */
    final Map<WorkerState, Long> sentBytesByTarget = new HashMap<>();
  }

  private final WorkerMap<PendingRequests> pendingRequests = new WorkerMap<>(PendingRequests::new);
  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Placement placement;
  private final SurplusDeleter surplusDeleter;
  private final BitSet retainingWorkers = new BitSet();
  private final StoreLatency latency = new StoreLatency();

  /** The blocks that lack a replica. A pass looks at a bounded number of each priority, in turn. */
  private final Map<Priority, SequencedSet<Block>> queues = new EnumMap<>(Priority.class);

  private int pendingRequestCount;
  private int reachableReplicaCount;
  private int inputReplicaCount;
  private long nextSecondZoneMillis;
  private boolean severalZones;
  private long optionalDeadlineMillis = Long.MAX_VALUE;
  private boolean thirdReplicasRequired;
  private BooleanSupplier thirdReplicaAdmission = () -> true;
  private int moveCount;
  private long scanMillis;
  private boolean shortOfCapacity;

  Replicator(DriverContext context, WorkerTable workers, BlockTable blocks, Placement placement) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.placement = placement;
    surplusDeleter = new SurplusDeleter(context, blocks, placement);
    inputReplicaCount = context.assignment.inputPolicy().replicaCount();
    for (Priority priority : Priority.values()) {
      queues.put(priority, new LinkedHashSet<>());
    }
  }

  /** Returns whether {@code block} may be referenced by a log entry. */
  public boolean isReplicated(Block block) {
    return isSufficient(block, block.listConfirmedHolders(), getRequiredCount(block));
  }

  private boolean isSufficient(Block block, List<WorkerInfo> holders, int replicaCount) {
    return ReplicaPlanner.isSpreadSufficient(placement.getTopology(block), holders, replicaCount);
  }

  /** Returns whether {@code block} survives the loss of any one machine or zone. */
  private boolean survivesOneFailure(Block block) {
    return isSufficient(block, block.listConfirmedHolders(), ReplicaCounts.MIN_DURABLE_REPLICAS);
  }

  /** Returns whether {@code block} keeps its spread if {@code target} replaces {@code source}. */
  boolean canMoveReplica(Block block, WorkerState source, WorkerState target) {
    List<WorkerInfo> holders = block.listConfirmedHolders();
    holders.remove(source.getInfo());
    holders.add(target.getInfo());
    return isSufficient(block, holders, block.targetReplicaCount);
  }

  /** Returns the replicas of the input and its manifests that the acceptance requires. */
  public int getInputReplicaCount() {
    return inputReplicaCount;
  }

  /** Replaces the cluster's present setting by the count with which the job was accepted. */
  public void setInputReplicaCount(int replicaCount) {
    inputReplicaCount = replicaCount;
  }

  /** Sets the condition under which a lost third replica of the accepted input is replaced. */
  public void setThirdReplicaAdmission(BooleanSupplier admission) {
    thirdReplicaAdmission = admission;
    updateThirdReplicaAdmission();
  }

  private void updateThirdReplicaAdmission() {
    boolean admitted = thirdReplicaAdmission.getAsBoolean();
    if (admitted != placement.thirdReplicasAdmitted) {
      placement.thirdReplicasAdmitted = admitted;
      blocks.getChangedBlocks().addAll(blocks.getBlocks());
      context.logEvent(
          admitted
              ? "has the capacity to replace the lost third replicas of its input"
              : "defers the replacement of lost third input replicas for lack of capacity");
    }
  }

  private int getRequiredCount(Block block) {
    if (block.accepted && !placement.thirdReplicasAdmitted) {
      return ReplicaCounts.MIN_DURABLE_REPLICAS;
    }
    int minCount =
        Math.min(
            block.targetReplicaCount,
            block.durable && !placement.isAccepted()
                ? inputReplicaCount
                : ReplicaCounts.MIN_DURABLE_REPLICAS);
    return Math.max(minCount, Math.min(block.targetReplicaCount, getReachableReplicaCount()));
  }

  /**
   * Unless third replicas are required, a job that is stalled for lack of capacity does without
   * them. That ends its wait, and they are tried again.
   */
  private int getReachableReplicaCount() {
    return Math.min(
        !thirdReplicasRequired && context.hasWaitedForCapacity(Timeouts.THIRD_REPLICA_MILLIS)
            ? ReplicaCounts.MIN_DURABLE_REPLICAS
            : ReplicaCounts.FULL_REPLICAS,
        workers.getStorageMachineCount());
  }

  /** Sets whether a lack of capacity for third replicas fails the job after its wait timeout. */
  public void setThirdReplicasRequired(boolean required) {
    thirdReplicasRequired = required;
  }

  /** Deletes {@code surplusReplicas} of {@code block} once its other replicas prove intact. */
  void deleteSurplus(Block block, List<Replica> surplusReplicas) {
    surplusDeleter.deleteReplicas(block, surplusReplicas);
  }

  /** Returns whether the last pass found no machine for a replica. */
  public boolean isShortOfCapacity() {
    return shortOfCapacity;
  }

  boolean hasPendingRequest(WorkerState worker) {
    return pendingRequests.getValue(worker).storeCount > 0;
  }

  public boolean isIdle() {
    return pendingRequestCount == 0;
  }

  public int countUnderReplicatedBlocks() {
    return blocks.getChangedBlocks().size() + queues.values().stream().mapToInt(Set::size).sum();
  }

  public void sendRequests() {
    Set<Block> changedBlocks = blocks.getChangedBlocks();
    if (!workers.isFullPass() && countUnderReplicatedBlocks() == 0) {
      return;
    }
    boolean workerLost = false;
    pendingRequestCount = 0;
    for (WorkerState worker : workers.getRing()) {
      // Requests to a silent rack would otherwise stop all replication until they time out.
      pendingRequestCount +=
          worker.isResponsive() ? pendingRequests.getValue(worker).storeCount : 0;
      workerLost |= retainingWorkers.get(worker.index) && !worker.isRetainingReplicas();
      retainingWorkers.set(worker.index, worker.isRetainingReplicas());
    }
    if (workerLost || workers.isFullPass()) {
      updateThirdReplicaAdmission();
    }
    int previousReplicaCount = reachableReplicaCount;
    reachableReplicaCount = getReachableReplicaCount();
    boolean zoneReturned = !severalZones && workers.getTopology().hasSeveralZones();
    severalZones = workers.getTopology().hasSeveralZones();
    placement.relaxZonesIfStalled();
    if (workerLost
        || zoneReturned
        || reachableReplicaCount > previousReplicaCount
        || workers.getMoveCount() > moveCount) {
      moveCount = workers.getMoveCount();
      changedBlocks.addAll(blocks.getBlocks());
    }
    for (Block block : List.copyOf(changedBlocks)) {
      queues.values().forEach(queue -> queue.remove(block));
      enqueueBlock(block);
    }
    changedBlocks.clear();
    shortOfCapacity = false;
    queues.forEach(this::replicateBlocks);
    scanMillis = context.getTimeMillis();
  }

  /** Returns the priority with which {@code block} is queued, or null if it needs no replica. */
  private @Nullable Priority enqueueBlock(Block block) {
    deleteUnneededCopies(block);
    if (!needsReplica(block)) {
      return null;
    }
    Priority priority = getPriority(block);
    if (priority == Priority.OPTIONAL) {
      optionalDeadlineMillis =
          Math.min(optionalDeadlineMillis, context.getTimeMillis() + MAX_OPTIONAL_DEFERRAL_MILLIS);
    }
    requireNonNull(queues.get(priority)).add(block);
    return priority;
  }

  private Priority getPriority(Block block) {
    if (placement.isSecondZoneDeferred(block) && isReplicated(block)) {
      return Priority.SECOND_ZONE;
    }
    if (survivesOneFailure(block)) {
      return block.accepted && inputReplicaCount < ReplicaCounts.FULL_REPLICAS
          ? Priority.OPTIONAL
          : Priority.REDUNDANT;
    }
    return block.accepted ? Priority.REPAIR : Priority.UNCOMMITTED;
  }

  private void replicateBlocks(Priority priority, SequencedSet<Block> queue) {
    if (priority == Priority.OPTIONAL
        && (!requireNonNull(queues.get(Priority.REPAIR)).isEmpty()
            || isOptionalCopyDeferred(null))) {
      return;
    }
    int requestLimit =
        priority == Priority.OPTIONAL
            ? Math.ceilDiv(workers.getUpMachineCount(), MACHINES_PER_OPTIONAL_COPY)
            : context.getRequestLimits().storeCount();
    // Only the blocks that get no request count, so a long queue limits no rate of requests.
    long idleBlockLimit =
        MIN_SCANNED_BLOCKS + SCANNED_BLOCKS_PER_MILLI * (context.getTimeMillis() - scanMillis);
    for (int count = Math.min(queue.size(), 2 * requestLimit);
        count > 0 && idleBlockLimit > 0 && pendingRequestCount < requestLimit;
        count--) {
      if (priority == Priority.SECOND_ZONE && context.getTimeMillis() < nextSecondZoneMillis) {
        return;
      }
      Block block = queue.removeFirst();
      int previousCount = pendingRequestCount;
      if (enqueueBlock(block) == priority) {
        replicateBlock(block, priority);
      }
      idleBlockLimit -= pendingRequestCount == previousCount ? 1 : 0;
    }
  }

  /**
   * Deletes the replicas whose reply was missed or whose fsync failed, once {@code block} has
   * enough other replicas.
   */
  private void deleteUnneededCopies(Block block) {
    for (Replica replica : block.replicas) {
      if (((replica.replyMissed && replica.state == Replica.State.WRITING)
              || (replica.syncFailed && replica.state == Replica.State.PRESENT))
          && !replica.requestPending
          && !needsReplica(block)) {
        surplusDeleter.deleteReplicas(block, List.of(replica));
      }
    }
  }

  private boolean needsReplica(Block block) {
    return !block.retired
        && !block.copiedByWriter
        && block.complete
        && block.targetReplicaCount > 1
        && (!isReplicated(block) || placement.isSecondZoneDeferred(block));
  }

  private void replicateBlock(Block block, Priority priority) {
    if (!block.isAvailable() || context.getTimeMillis() < block.nextCopyMillis) {
      return;
    }
    long now = context.getTimeMillis();
    List<WorkerInfo> expectedHolders = new ArrayList<>();
    List<WorkerInfo> slowHolders = new ArrayList<>();
    for (Replica replica : block.replicas) {
      WorkerState worker = replica.worker;
      if (block.isRetained(replica)) {
        expectedHolders.add(worker.getInfo());
      } else if (replica.state != Replica.State.DELETING
          && worker.isRetainingReplicas()
          && worker.isResponsive()) {
        if (!replica.requestPending
            && !(replica.syncFailed && now < worker.disk.getUnwritableUntilMillis())
            && pendingRequests.getValue(worker).storeCount < 2 * MAX_COPIES_PER_WORKER) {
          sendRequest(block, replica);
        }
        if (replica.requestPending
            && now - replica.requestMillis > latency.getHedgeMillis(block.info.byteCount())) {
          worker.disk.recordSlowStore(now);
        }
        if (replica.syncFailed || worker.isStoringSlowly(now)) {
          slowHolders.add(worker.getInfo());
        } else {
          expectedHolders.add(worker.getInfo());
        }
      }
    }
    int requiredCount = getRequiredCount(block);
    Topology topology =
        priority == Priority.SECOND_ZONE ? workers.getTopology() : placement.getTopology(block);
    boolean deferred = priority == Priority.UNCOMMITTED && now < block.deferredUntilMillis;
    if (deferred && block.listCopySources().getFirst().isLoading()) {
      return;
    }
    Predicate<WorkerState> isBusy =
        target -> isAtCopyLimit(target, block) || (deferred && target.isLoading());
    while (!ReplicaPlanner.isSpreadSufficient(topology, expectedHolders, requiredCount)
        && !areLinksFull(block)) {
      // A slow holder does not count for the spread, so that a hedge can replace it.
      WorkerState worker =
          placement.chooseReplicaWorker(block, expectedHolders, requiredCount, isBusy);
      if (worker == null && priority == Priority.SECOND_ZONE) {
        nextSecondZoneMillis = now + SECOND_ZONE_RETRY_MILLIS;
        return;
      }
      if (worker == null && requiredCount == ReplicaCounts.FULL_REPLICAS) {
        worker = placement.chooseFallbackWorker(block);
      }
      // A request to a slow worker is hedged, but only on a healthy one.
      boolean hedge =
          ReplicaPlanner.isSpreadSufficient(
              topology,
              Stream.concat(expectedHolders.stream(), slowHolders.stream()).toList(),
              requiredCount);
      shortOfCapacity |= worker == null && !hedge;
      if (worker == null
          || (hedge && worker.isStoringSlowly(now))
          || isBusy.test(worker)
          || (priority == Priority.OPTIONAL && isOptionalCopyDeferred(worker.getInfo().id()))) {
        return;
      }
      copyBlock(block, worker);
      expectedHolders.add(worker.getInfo());
    }
  }

  /**
   * Copies to busy workers would lengthen the other jobs, and so would any copy while most of the
   * cluster is busy. See journal/engine-replicas.md.
   *
   * @param targetId null to ask whether the copies to all workers are deferred
   */
  private boolean isOptionalCopyDeferred(@Nullable String targetId) {
    ClusterView view = context.environment.getClusterView();
    return context.getTimeMillis() < optionalDeadlineMillis
        && view.activeJobCount() > 1
        && (view.busy() || (targetId != null && !view.idleWorkerIds().contains(targetId)));
  }

  private Map<WorkerState, Long> getSentBytes(Block block) {
    List<WorkerState> sources = block.listCopySources();
    return sources.isEmpty()
        ? new HashMap<>()
        : pendingRequests.getValue(sources.getFirst()).sentBytesByTarget;
  }

  /** Returns whether the source of {@code block} fills as many links as a cell gives it. */
  private boolean areLinksFull(Block block) {
    long byteCount = 0;
    for (Map.Entry<WorkerState, Long> link : getSentBytes(block).entrySet()) {
      byteCount += link.getKey().isHealthy() ? link.getValue() : 0;
    }
    return byteCount >= (Topology.MACHINES_PER_CELL - 1) * MAX_COPY_BYTES_PER_LINK;
  }

  /** Concurrent large copies over the slow link of a fallback target would all time out. */
  private boolean isAtCopyLimit(WorkerState worker, Block block) {
    PendingRequests pending = pendingRequests.getValue(worker);
    return pending.copyCount
            >= (block.accepted ? MAX_REPAIR_COPIES_PER_WORKER : MAX_COPIES_PER_WORKER)
        || getSentBytes(block).getOrDefault(worker, 0L) >= MAX_COPY_BYTES_PER_LINK
        || worker.disk.exceedsEvictedSpace(block.info.byteCount(), context.getTimeMillis())
        || (worker.isFallbackTarget()
            && pending.copyCount > 0
            && pending.copyBytes + block.info.byteCount() > WriteGrant.BLOCK_BYTES);
  }

  /** Returns the blocks that are queued for a required replica. */
  Stream<Block> streamQueuedBlocks() {
    return Stream.of(Priority.UNCOMMITTED, Priority.REPAIR, Priority.REDUNDANT)
        .flatMap(priority -> requireNonNull(queues.get(priority)).stream());
  }

  /** Returns the first matching blocks whose missing replica is expected to fit on no worker. */
  List<Block> findUnplaceableBlocks(Predicate<Block> filter) {
    return streamQueuedBlocks()
        .filter(filter)
        .filter(block -> needsReplica(block) && block.isAvailable())
        .filter(block -> block.replicas.stream().noneMatch(replica -> replica.requestPending))
        .limit(MAX_UNPLACEABLE_BLOCKS)
        .filter(
            block -> {
              WorkerState worker =
                  placement.chooseReplicaWorker(
                      block, block.listConfirmedHolders(), getRequiredCount(block), _ -> false);
              return worker == null || worker.disk.estimateFreeBytes() < block.info.byteCount();
            })
        .toList();
  }

  boolean canCopyBlock(Block block, WorkerState target) {
    return pendingRequests.getValue(target).copyCount < MAX_COPIES_PER_WORKER
        && target.disk.estimateFreeBytes() >= block.info.byteCount()
        && placement.canStore(target, block.getCappedRecords())
        && !Placement.sharesMachine(target, block.replicas);
  }

  Replica copyBlock(Block block, WorkerState target) {
    Replica replica = blocks.addReplica(block, target, Replica.State.WRITING);
    sendRequest(block, replica);
    return replica;
  }

  private void sendRequest(Block block, Replica replica) {
    int copyCount = replica.state == Replica.State.WRITING ? 1 : 0;
    long copyBytes = copyCount * block.info.byteCount();
    if (replica.worker.isFallbackTarget()) {
      replica.worker.copyProgress.recordRequest(context.getTimeMillis());
    }
    replica.requestPending = true;
    replica.requestMillis = context.getTimeMillis();
    pendingRequests.getValue(replica.worker).copyCount += copyCount;
    pendingRequests.getValue(replica.worker).copyBytes += copyBytes;
    pendingRequests.getValue(replica.worker).storeCount++;
    pendingRequestCount++;
    Map<WorkerState, Long> sentBytes = getSentBytes(block);
    addSentBytes(sentBytes, replica.worker, copyBytes);
    BlockMessage.StoreBlock request =
        new BlockMessage.StoreBlock(
            context.lease,
            block.getId(),
            block.getCopySources(),
            block.durable,
            context.createId(),
            block.info.checksum(),
            placement.issueShare(replica.worker, 0),
            block.getCappedRecords(),
            switch (getPriority(block)) {
              case UNCOMMITTED, REDUNDANT -> BlockMessage.CopyPriority.COMMIT;
              case REPAIR, SECOND_ZONE -> BlockMessage.CopyPriority.REPAIR;
              case OPTIONAL -> BlockMessage.CopyPriority.BACKGROUND;
            });
    context.callWorker(
        replica.worker,
        request,
        Timeouts.STORE_MILLIS,
        reply -> {
          replica.requestPending = false;
          pendingRequests.getValue(replica.worker).copyCount -= copyCount;
          pendingRequests.getValue(replica.worker).copyBytes -= copyBytes;
          pendingRequests.getValue(replica.worker).storeCount--;
          addSentBytes(sentBytes, replica.worker, -copyBytes);
          handleReply(block, replica, request, reply);
        });
  }

  private static void addSentBytes(
      Map<WorkerState, Long> sentBytes, WorkerState target, long byteCount) {
    sentBytes.merge(target, byteCount, Long::sum);
    sentBytes.remove(target, 0L);
  }

  private void handleReply(
      Block block, Replica replica, BlockMessage.StoreBlock request, Message reply) {
    blocks.getChangedBlocks().add(block);
    replica.worker.copyProgress.recordReply(
        reply instanceof BlockMessage.StoreOutcome outcome && outcome.stored(),
        context.getTimeMillis());
    if (reply instanceof BlockMessage.StoreOutcome outcome) {
      List<WorkerState> unreachableSources =
          blocks.applyReplicaFailures(outcome.replicaFailures(), request.sequence());
      if (outcome.stored()) {
        latency.recordLatency(context.getTimeMillis() - replica.requestMillis);
        if (replica.state == Replica.State.WRITING) {
          replica.worker.disk.recordWriteSuccess();
        }
        if (replica.state != Replica.State.DELETING) {
          // Moves between full disks must not extend a wait, nor repairs that for a lost block.
          if (!isReplicated(block) && !context.hasWaitedForLostBlock(0)) {
            context.restartWaitTimeout();
          }
          replica.state = Replica.State.PRESENT;
          replica.durable |= request.durable();
          replica.syncFailed = false;
        }
        return;
      }
      if (outcome.refused()) {
        placement.recordRefusal(replica.worker, requireNonNull(request.share()), 0);
        blocks.deleteReplica(block, replica);
        return;
      }
      if (!replica.worker.isFallbackTarget()) {
        attributeCopyFailure(block, replica.worker, unreachableSources);
      }
    } else if (DriverContext.hasCode(reply, ErrorCode.INSUFFICIENT_DISK)) {
      placement.reportShortage();
    } else if (reply instanceof Message.Failure) {
      replica.worker.disk.recordWriteFailure(context.getTimeMillis());
    }
    block.nextCopyMillis = context.getTimeMillis() + COPY_RETRY_MILLIS;
    if (reply instanceof Message.Unreachable
        && replica.state == Replica.State.WRITING
        && !replica.replyMissed
        && block.durable
        && block.countConfirmedMachines() < ReplicaCounts.MIN_DURABLE_REPLICAS) {
      // The copy may be the last intact replica by now, so the request is repeated once.
      replica.replyMissed = true;
      return;
    }
    // A replica that could not be fsynced may be the last one, so it stays until others exist.
    replica.syncFailed |= reply instanceof Message.Failure;
    if (replica.state == Replica.State.WRITING || reply instanceof BlockMessage.StoreOutcome) {
      blocks.deleteReplica(block, replica);
    }
  }

  /** The first failure may be the target's; a repeated one is attributed to the sources. */
  private void attributeCopyFailure(
      Block block, WorkerState target, List<WorkerState> unreachableSources) {
    if (++block.failedCopyCount % 2 == 0) {
      unreachableSources.forEach(workers::markUnreadable);
    } else if (!unreachableSources.isEmpty()) {
      target.disk.recordWriteFailure(context.getTimeMillis());
    }
  }
}
