package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The job's blocks and replicas. Every change to them also updates the machines' ledgers. */
public final class BlockTable {

  private static final long DELETE_TIMEOUT_MILLIS = 10_000;
  private static final long MAX_DEFERRED_BYTES = 1 << 20;

  /**
   * Whether the job has room to leave small retired blocks to the collection after its end, which
   * saves a request per worker and round.
   */
  private boolean deletionDeferrable;

  private final DriverContext context;
  private final Map<Long, Block> blocks = new LinkedHashMap<>();
  final UnusableFiles unusableFiles;
  private final Set<Block> changedBlocks = new LinkedHashSet<>();
  private final Set<Block> adoptableBlocks = new LinkedHashSet<>();
  private final Set<WorkerState> deletingWorkers = new HashSet<>();
  private final Map<WorkerState, Deletions> deletions = new LinkedHashMap<>();

  /** The ranges of which each worker may hold unreported blocks. */
  private final Map<WorkerState, Set<WriteTarget>> writeTargets = new HashMap<>();

  /** What one worker has yet to delete. */
  private record Deletions(Set<Block> blocks, List<WriteTarget> writeTargets) {
    boolean isEmpty() {
      return blocks.isEmpty() && writeTargets.isEmpty();
    }
  }

  /** The density of an uploaded chunk, once the input is loaded. */
  private OptionalDouble recordsPerRawByte = OptionalDouble.empty();

  BlockTable(DriverContext context) {
    this.context = context;
    unusableFiles = new UnusableFiles(context, blocks);
  }

  /** Returns the blocks that this driver manages, which excludes the adoptable ones. */
  public Collection<Block> getBlocks() {
    return adoptableBlocks.isEmpty()
        ? blocks.values()
        : blocks.values().stream().filter(block -> !adoptableBlocks.contains(block)).toList();
  }

  Collection<Block> getAllBlocks() {
    return blocks.values();
  }

  /** Returns the blocks that {@link EarlierOutputs} holds, until they are registered or retired. */
  Set<Block> getAdoptableBlocks() {
    return adoptableBlocks;
  }

  /** Returns the blocks whose replication needs a check; the replicator removes them. */
  public Set<Block> getChangedBlocks() {
    return changedBlocks;
  }

  public @Nullable Block findBlock(long blockId) {
    return blocks.get(blockId);
  }

  void addWriteTarget(WriteTarget target) {
    writeTargets.computeIfAbsent(target.worker, _ -> new HashSet<>()).add(target);
  }

  List<WriteTarget> listWriteTargets(WorkerState worker) {
    return List.copyOf(writeTargets.getOrDefault(worker, Set.of()));
  }

  /** Forgets a target whose replicas are all in this table. */
  void releaseWriteTarget(WriteTarget target) {
    target.setPlan(0, 0);
    requireNonNull(writeTargets.get(target.worker)).remove(target);
  }

  /**
   * Forgets a target once its worker has deleted the blocks that this table does not place there.
   */
  void revokeWriteTarget(WriteTarget target) {
    target.setPlan(0, 0);
    getDeletions(target.worker).writeTargets().add(target);
  }

  private Deletions getDeletions(WorkerState worker) {
    return deletions.computeIfAbsent(
        worker, _ -> new Deletions(new LinkedHashSet<>(), new ArrayList<>()));
  }

  /** Creates a raw block that is about to be written on a worker. */
  public Block allocateRawBlock(WorkerState worker, long byteCount) {
    Block block = new Block(new BlockInfo(context.createId(), 0, byteCount, false), false);
    blocks.put(block.getId(), block);
    addReplica(block, worker, Replica.State.WRITING);
    return block;
  }

  /** Records that the first replica of {@code block} has been written. */
  public void completeBlock(Block block, BlockInfo info) {
    if (block.complete || block.retired) {
      return;
    }
    Replica replica = block.replicas.getFirst();
    chargeMachine(block, replica, -1);
    block.info = info;
    block.complete = true;
    replica.state = Replica.State.PRESENT;
    chargeMachine(block, replica, 1);
    replica.worker.disk.recordWriteSuccess();
    changedBlocks.add(block);
  }

  /** Returns the block that a manifest or a task's output describes, instead of its listing. */
  public Block registerBlock(BlockInfo info) {
    Block block = registerListedBlock(info);
    BlockInfo newInfo = info.hasChecksum() ? info : info.withChecksum(block.info.checksum());
    if (block.complete && !newInfo.equals(block.info)) {
      block.replicas.forEach(replica -> chargeMachine(block, replica, -1));
      block.info = newInfo;
      block.replicas.forEach(replica -> chargeMachine(block, replica, 1));
      block.replicas.forEach(replica -> replica.checkListedChecksum(newInfo));
    }
    adoptableBlocks.remove(block);
    return block;
  }

  /** Registers a block of an earlier release, which is unavailable until it has a checksum. */
  public void registerMigratedBlock(BlockInfo info) {
    Block block = registerBlock(info);
    block.unverified = !block.info.hasChecksum();
    changedBlocks.add(block);
  }

  /** Returns the block that a worker lists, whose file may be another catalog's. */
  Block registerListedBlock(BlockInfo info) {
    Block block =
        blocks.computeIfAbsent(
            info.blockId(), _ -> new Block(info.withChecksum(BlockInfo.UNKNOWN_CHECKSUM), true));
    unusableFiles.recordBlockSize(block);
    return block;
  }

  /** Raises the replication of {@code block}. */
  public void requireReplicas(Block block, int replicaCount, boolean durable) {
    if (replicaCount > block.targetReplicaCount || (durable && !block.durable)) {
      block.targetReplicaCount = Math.max(block.targetReplicaCount, replicaCount);
      block.durable |= durable;
      changedBlocks.add(block);
    }
  }

  Replica addReplica(Block block, WorkerState worker, Replica.State state) {
    Replica replica = new Replica(worker, state, context.createId());
    block.replicas.add(replica);

    chargeMachine(block, replica, 1);
    return replica;
  }

  private void chargeMachine(Block block, Replica replica, int sign) {
    replica.worker.disk.addReplicas(sign, sign * block.info.byteCount());
    replica.worker.addRawBytes(block.isRaw() ? sign * block.info.byteCount() : 0);
    replica.worker.addStoredRecords(sign * block.getCappedRecords());
    replica.worker.disk.addChunkRecords(sign * block.chunkRecords);
    context.recordHeldRecords(replica.worker.getMachine());
  }

  /** Deletes every replica of {@code block}, including those that a later inventory finds. */
  public void retireBlock(Block block) {
    block.retired = true;
    adoptableBlocks.remove(block);
    chargeRetiredChunk(block);
    for (Replica replica : block.replicas) {
      deleteReplica(block, replica);
    }
    if (block.replicas.isEmpty()) {
      blocks.remove(block.getId(), block);
    }
  }

  /**
   * From now on charges retired raw blocks, which may be uploaded chunks, to the cap until their
   * deletion is confirmed. Until this call their record count is unknown.
   */
  public void chargeRetiredChunks(long inputRecordCount, long inputBytes) {
    recordsPerRawByte = OptionalDouble.of((double) inputRecordCount / Math.max(1, inputBytes));
    for (Block block : blocks.values()) {
      block.replicas.forEach(replica -> setUncounted(replica, false));
      chargeRetiredChunk(block);
    }
  }

  private void chargeRetiredChunk(Block block) {
    if (block.retired && block.isRaw() && recordsPerRawByte.isPresent()) {
      block.replicas.forEach(replica -> chargeMachine(block, replica, -1));
      block.chunkRecords =
          (long) Math.ceil(recordsPerRawByte.getAsDouble() * block.info.byteCount());
      block.replicas.forEach(replica -> chargeMachine(block, replica, 1));
    }
  }

  /** Returns whether {@link WorkerState#getRecordCount} includes the chunks on {@code worker}. */
  public boolean areChunksCharged(WorkerState worker) {
    return recordsPerRawByte.isPresent() || !worker.hasRawBlocks();
  }

  private static void setUncounted(Replica replica, boolean uncounted) {
    if (replica.uncounted != uncounted) {
      replica.uncounted = uncounted;
      replica.worker.addUncountedChunks(uncounted ? 1 : -1);
    }
  }

  void deleteSurplusReplica(Block block, Replica replica) {
    replica.surplus = true;
    deleteReplica(block, replica);
  }

  /**
   * Stops using {@code replica}. Its machine stays charged until the deletion is confirmed. If the
   * block is needed and the worker has it after all, the replica is restored instead.
   */
  void deleteReplica(Block block, Replica replica) {
    if (replica.state != Replica.State.DELETING) {
      replica.state = Replica.State.DELETING;
      setUncounted(replica, block.isRaw() && recordsPerRawByte.isEmpty());
      getDeletions(replica.worker).blocks().add(block);
      changedBlocks.add(block);
    }
  }

  /**
   * Drops the replicas that readers found missing or corrupt.
   *
   * @param requestId the id of the reading attempt or request; it says nothing about a later
   *     replica on the same worker
   * @return the workers that the readers could not reach
   */
  public List<WorkerState> applyReplicaFailures(List<ReplicaFailure> failures, long requestId) {
    List<WorkerState> unreachableWorkers = new ArrayList<>();
    for (ReplicaFailure failure : failures) {
      Block block = blocks.get(failure.blockId());
      if (block == null) {
        continue;
      }
      for (Replica replica : block.replicas) {
        if (replica.state == Replica.State.PRESENT
            && replica.sequence < requestId
            && replica.worker.getInfo().address().equals(failure.address())) {
          if (failure.missing()) {
            replica.worker.recordLostReplica(context.getTimeMillis());
            deleteReplica(block, replica);
          } else {
            unreachableWorkers.add(replica.worker);
          }
        }
      }
    }
    return unreachableWorkers;
  }

  public void setDeletionDeferrable(boolean deferrable) {
    deletionDeferrable = deferrable;
  }

  boolean isDeletionPending(WorkerState worker) {
    return deletingWorkers.contains(worker);
  }

  /** Sends each reachable worker one request for its queued deletions. */
  public void sendDeletions() {
    deletions.entrySet().removeIf(entry -> entry.getValue().isEmpty());
    long pendingCount =
        deletions.keySet().stream()
            .filter(worker -> isDeletionPending(worker) && worker.isHealthy())
            .count();

    for (Map.Entry<WorkerState, Deletions> entry : deletions.entrySet()) {
      WorkerState worker = entry.getKey();
      if (pendingCount < context.getRequestLimits().getDeletionCount()
          && !isDeletionPending(worker)
          && worker.isResponsive()
          && !(deletionDeferrable && isNegligible(entry.getValue()))) {
        sendDeletions(worker, entry.getValue());
        pendingCount += isDeletionPending(worker) ? 1 : 0;
      }
    }
  }

  private static boolean isNegligible(Deletions queue) {
    long byteCount = 0;
    for (Block block : queue.blocks()) {
      if (!block.retired || !block.complete) {
        return false;
      }
      byteCount += block.info.byteCount();
    }
    return byteCount <= MAX_DEFERRED_BYTES && queue.writeTargets().isEmpty();
  }

  private void sendDeletions(WorkerState worker, Deletions queue) {
    // A deletion could overtake an unanswered copy request and leave an uncharged replica.
    Set<Block> batch = new LinkedHashSet<>(queue.blocks());
    batch.removeIf(block -> Objects.requireNonNull(block.findReplica(worker)).requestPending);
    List<WriteTarget> revoked = List.copyOf(queue.writeTargets());
    if (batch.isEmpty() && revoked.isEmpty()) {
      return;
    }
    deletingWorkers.add(worker);
    List<Long> blockIds = new ArrayList<>(batch.stream().map(Block::getId).toList());
    revoked.forEach(target -> blockIds.addAll(listUnplacedIds(target)));
    Message request =
        new BlockMessage.DeleteBlocks(
            context.lease,
            blockIds,
            batch.stream()
                .filter(block -> block.isIrreplaceable(requireNonNull(block.findReplica(worker))))
                .map(Block::getId)
                .toList(),
            context.createId());
    context.callWorker(
        worker,
        request,
        DELETE_TIMEOUT_MILLIS,
        reply -> {
          if (reply instanceof Message.Ack || reply instanceof BlockMessage.BlockList) {
            deletingWorkers.remove(worker);
            queue.blocks().removeAll(batch);
            queue.writeTargets().subList(0, revoked.size()).clear();
            revoked.forEach(this::releaseWriteTarget);
            Map<Long, Long> recordsByBlockId =
                batch.stream()
                    .collect(Collectors.toMap(Block::getId, Block::getCappedRecords, Math::max));
            batch.forEach(block -> removeReplica(block, worker));
            if (reply instanceof BlockMessage.BlockList keptBlocks) {
              restoreReplicas(worker, batch, keptBlocks);
              keptBlocks
                  .unusableRecordsByBlockId()
                  .forEach(
                      (id, count) ->
                          unusableFiles.chargeFiles(
                              worker,
                              id,
                              Math.max(count, recordsByBlockId.getOrDefault(id, 0L)),
                              keptBlocks.quarantinedIds().contains(id)));
            }
          } else {
            context.scheduleAction(DriverContext.TICK_MILLIS, () -> deletingWorkers.remove(worker));
          }
        });
  }

  private void restoreReplicas(
      WorkerState worker, Set<Block> batch, BlockMessage.BlockList keptBlocks) {
    Set<Long> keptIds =
        keptBlocks.blocks().stream().map(BlockInfo::blockId).collect(Collectors.toSet());
    for (Block block : batch) {
      if (keptIds.contains(block.getId())) {
        addReplica(block, worker, Replica.State.PRESENT).durable =
            keptBlocks.durableIds().contains(block.getId());
        changedBlocks.add(block);
        if (block.retired) {
          blocks.putIfAbsent(block.getId(), block);
          retireBlock(block);
        }
      }
    }
  }

  private List<Long> listUnplacedIds(WriteTarget target) {
    return LongStream.range(target.firstBlockId, target.firstBlockId + target.blockCount)
        .filter(
            blockId -> {
              Block block = blocks.get(blockId);
              return block == null || block.findReplica(target.worker) == null;
            })
        .boxed()
        .toList();
  }

  private void removeReplica(Block block, WorkerState worker) {
    Replica replica = Objects.requireNonNull(block.findReplica(worker));
    block.replicas.remove(replica);
    setUncounted(replica, false);
    chargeMachine(block, replica, -1);
    if (block.retired && block.replicas.isEmpty()) {
      blocks.remove(block.getId(), block);
    }
  }
}
