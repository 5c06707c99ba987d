package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes third replicas of the input where that makes room for the second replica of an
 * irreplaceable block. Nothing else deletes a third replica that the acceptance has promised.
 *
 * <p>A batch frees the room for one block per machine, and the next waits for its deletions. The
 * evicted blocks keep their target, so {@link Replicator} restores them when capacity returns.
 */
public final class ThirdReplicaEvictor {
  private record Eviction(Block block, Replica replica) {
    boolean isPending() {
      return block.verificationPending
          || (replica.state == Replica.State.DELETING
              && replica.worker.isResponsive()
              && block.replicas.contains(replica));
    }
  }

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Placement placement;
  private final Replicator replicator;
  private final List<Eviction> batch = new ArrayList<>();

  /** Other files may take all freed bytes, so a disk gets no second eviction before a write. */
  private final Map<WorkerState, Long> writeCountsAtEviction = new HashMap<>();

  private long nextCheckMillis;
  private long evictionStartMillis = Long.MAX_VALUE;
  private boolean evictionLogged;

  ThirdReplicaEvictor(
      DriverContext context,
      WorkerTable workers,
      BlockTable blocks,
      Placement placement,
      Replicator replicator) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.placement = placement;
    this.replicator = replicator;
  }

  /** Starts a batch if a second replica fits nowhere, and its holder has had time to return. */
  public void evictReplicas() {
    long now = context.getTimeMillis();
    if (now < nextCheckMillis || !placement.isAccepted()) {
      return;
    }
    nextCheckMillis = now + DriverContext.TICK_MILLIS;
    if (replicator.streamQueuedBlocks().noneMatch(ThirdReplicaEvictor::lacksSecondReplica)) {
      evictionStartMillis = Long.MAX_VALUE;
      evictionLogged = false;
      batch.clear();
      writeCountsAtEviction.clear();
      return;
    }
    evictionStartMillis =
        Math.min(
            evictionStartMillis,
            now + Math.min(Timeouts.EVICTION_MILLIS, context.settings.waitTimeoutMillis() / 3));
    if (now >= evictionStartMillis && batch.stream().noneMatch(Eviction::isPending)) {
      batch.stream()
          .filter(eviction -> !eviction.replica().surplus)
          .forEach(eviction -> writeCountsAtEviction.remove(eviction.replica().worker));
      batch.clear();
      startBatch(
          replicator.findUnplaceableBlocks(ThirdReplicaEvictor::lacksSecondReplica).stream()
              .filter(block -> !hasRoom(block))
              .toList());
    }
  }

  private static boolean lacksSecondReplica(Block block) {
    return block.minReplicaCount > 0
        && !block.commitPending
        && block.countConfirmedMachines() < ReplicaCounts.MIN_DURABLE_REPLICAS
        && block.isAvailable();
  }

  private boolean isTarget(WorkerState worker, Block block) {
    return !Placement.sharesMachine(worker, block.replicas)
        && workers.isReachable(block.getHolders().getFirst(), worker);
  }

  /** Unlike the placement, counts the bytes that running attempts have only planned as free. */
  private boolean hasRoom(Block block) {
    return workers.getRing().stream()
        .anyMatch(
            worker ->
                placement.canStore(worker, block.getCappedRecords())
                    && worker.disk.getMissingBytes(block.info.byteCount()) <= 0
                    && isTarget(worker, block));
  }

  private void startBatch(List<Block> unplaceableBlocks) {
    if (unplaceableBlocks.isEmpty()) {
      return;
    }
    Map<WorkerState, List<Eviction>> candidatesByWorker = findCandidates();
    for (Block block : unplaceableBlocks) {
      WorkerState source = block.getHolders().getFirst();
      List<Eviction> evictions =
          candidatesByWorker.entrySet().stream()
              .filter(entry -> isTarget(entry.getKey(), block))
              .map(entry -> chooseEvictions(block, entry.getKey(), entry.getValue()))
              .filter(chosen -> !chosen.isEmpty())
              .min(
                  Comparator.comparing((List<Eviction> chosen) -> sharesZone(source, chosen))
                      .thenComparingInt(List::size))
              .orElse(List.of());
      if (!evictions.isEmpty()) {
        WorkerState target = evictions.getFirst().replica().worker;
        candidatesByWorker
            .keySet()
            .removeIf(worker -> worker.getMachine().equals(target.getMachine()));
        writeCountsAtEviction.put(target, target.disk.getWriteCount());
        target.disk.recordEviction(context.getTimeMillis());
        evictions.forEach(this::startEviction);
      }
    }
  }

  private boolean sharesZone(WorkerState source, List<Eviction> evictions) {
    return ReplicaPlanner.isConfinedToZone(
        workers.getTopology(),
        List.of(source.getInfo(), evictions.getFirst().replica().worker.getInfo()));
  }

  /** Returns the replicas without which an input block still survives any one failure. */
  private Map<WorkerState, List<Eviction>> findCandidates() {
    Map<WorkerState, List<Eviction>> candidatesByWorker = new LinkedHashMap<>();
    for (Block block : blocks.getBlocks()) {
      if (!block.accepted || block.retired) {
        continue;
      }
      List<Replica> replicas =
          block.replicas.stream()
              .filter(replica -> block.isConfirmed(replica) && replica.worker.isUsable())
              .toList();
      for (Replica replica : replicas) {
        List<WorkerInfo> keptHolders =
            replicas.stream()
                .filter(other -> !other.equals(replica))
                .map(other -> other.worker.getInfo())
                .toList();
        if (ReplicaPlanner.isSpreadSufficient(
            placement.getTopology(block), keptHolders, ReplicaCounts.MIN_DURABLE_REPLICAS)) {
          candidatesByWorker
              .computeIfAbsent(replica.worker, _ -> new ArrayList<>())
              .add(new Eviction(block, replica));
        }
      }
    }
    // A block whose verification has failed is tried last, and otherwise the largest first.
    Comparator<Eviction> order =
        Comparator.comparingLong((Eviction eviction) -> eviction.block().evictionMillis)
            .thenComparingLong(eviction -> -eviction.block().getCappedRecords());
    candidatesByWorker.values().forEach(candidates -> candidates.sort(order));
    return candidatesByWorker;
  }

  /** Returns the candidates that make room for {@code block} on {@code worker}, or else none. */
  private List<Eviction> chooseEvictions(
      Block block, WorkerState worker, List<Eviction> candidates) {
    // Deleting a failed copy frees nothing. A recent disk failure makes the driver poll the worker.
    if (context.hasRecentDiskFailure() && worker.disk.isReportOutdated()) {
      return List.of();
    }
    MachineLedger machine = worker.getMachine();
    long missingRecords =
        block.getCappedRecords()
            - (placement.getCap().storedRecords() - machine.getChargedRecords());
    long missingBytes = worker.disk.getMissingBytes(block.info.byteCount());
    boolean writtenSinceEviction =
        worker.disk.getWriteCount() > writeCountsAtEviction.getOrDefault(worker, -1L);
    if (!placement.isAccounted(machine) || (missingBytes > 0 && !writtenSinceEviction)) {
      return List.of();
    }
    List<Eviction> evictions = new ArrayList<>();
    for (Eviction candidate : candidates) {
      if (missingRecords <= 0 && missingBytes <= 0) {
        break;
      }
      if (!candidate.block().verificationPending) {
        evictions.add(candidate);
        missingRecords -= candidate.block().getCappedRecords();
        missingBytes -= candidate.block().info.byteCount();
      }
    }
    return missingRecords <= 0 && missingBytes <= 0 ? evictions : List.of();
  }

  private void startEviction(Eviction eviction) {
    if (!evictionLogged) {
      evictionLogged = true;
      context.logEvent("deletes third input replicas to make room for missing second replicas");
    }
    batch.add(eviction);
    eviction.block().evictionMillis = context.getTimeMillis();
    replicator.deleteSurplus(eviction.block(), List.of(eviction.replica()));
  }
}
