package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Fences workers and reconciles the block table with their disks: every worker for a successor
 * driver, and afterwards each worker that restarted or missed a request.
 */
public final class Inventory {
  private static final long RETRY_MILLIS = 200;

  private static final class RequestState {
    boolean pending;
    long nextMillis;

    /** Whether the worker has answered this driver's takeover. */
    boolean takenOver;
  }

  private final WorkerMap<RequestState> requests = new WorkerMap<>(RequestState::new);
  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final EarlierOutputs earlierOutputs;
  private boolean referencesKnown;
  private boolean takeOverComplete;

  Inventory(
      DriverContext context,
      WorkerTable workers,
      BlockTable blocks,
      EarlierOutputs earlierOutputs) {
    this.earlierOutputs = earlierOutputs;
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
  }

  /** Deletes the blocks that earlier drivers did not commit, now and as they are found. */
  public void retainOnly(Set<Block> referencedBlocks) {
    earlierOutputs.discardOutputs();
    retainAdoptable(referencedBlocks);
  }

  /**
   * Like {@link #retainOnly}, but leaves the blocks of earlier drivers to {@link EarlierOutputs}.
   */
  public void retainAdoptable(Set<Block> referencedBlocks) {
    referencesKnown = true;
    for (Block block : List.copyOf(blocks.getAllBlocks())) {
      if (!referencedBlocks.contains(block)) {
        releaseBlock(block);
      }
    }
  }

  private void releaseBlock(Block block) {
    if (context.lease.isIssuedByPredecessor(block.getId())) {
      earlierOutputs.holdBlock(block);
    } else {
      blocks.retireBlock(block);
    }
  }

  /** Returns whether the blocks that earlier drivers have committed are known. */
  public boolean areReferencesKnown() {
    return referencesKnown;
  }

  /** Returns whether every healthy worker has reported its blocks. */
  public boolean isComplete() {
    return workers.getRing().stream()
        .allMatch(worker -> worker.isInventoried() || !worker.isHealthy());
  }

  /** Returns whether, at some time, every healthy worker had offered its earlier work. */
  public boolean isTakeOverComplete() {
    takeOverComplete =
        takeOverComplete
            || workers.getRing().stream()
                .noneMatch(worker -> needsTakeOver(worker) && worker.isHealthy());
    return takeOverComplete;
  }

  private boolean needsTakeOver(WorkerState worker) {
    return context.lease.epoch() > 1 && !requests.getValue(worker).takenOver;
  }

  public void sendRequests() {
    if (!workers.isFullPass()) {
      return;
    }
    // The record that names a block can be on another worker than the block.
    if (!blocks.getAdoptableBlocks().isEmpty()
        && workers.getRing().stream()
            .noneMatch(worker -> needsTakeOver(worker) && !worker.isLost())) {
      earlierOutputs.retireUnofferedBlocks();
    }
    long requestCount =
        workers.getRing().stream()
            .filter(worker -> requests.getValue(worker).pending && worker.isHealthy())
            .count();
    long now = context.getTimeMillis();
    for (WorkerState worker : workers.getRing()) {
      if (!worker.isInventoried()
          && !requests.getValue(worker).pending
          && (!worker.isDown() || blocksItsMachine(worker))
          && now >= requests.getValue(worker).nextMillis
          && (worker.isDown() || requestCount++ < context.getRequestLimits().getInventoryCount())) {
        sendRequest(worker);
      }
    }
  }

  /** Returns whether only a reply or a refused connection lets its machine run tasks. */
  private boolean blocksItsMachine(WorkerState worker) {
    return worker.mayRunEarlierAttempts()
        && context.assignment.maxInputFraction() < 1
        && workers.hasSharedMachines();
  }

  private void sendRequest(WorkerState worker) {
    requests.getValue(worker).pending = true;
    // A replica that is added or removed while the request is in flight is newer than the reply.
    Map<Long, Replica> knownReplicas = new HashMap<>();
    Set<Block> expectedBlocks = new LinkedHashSet<>();
    if (worker.disk.hasReplicas()) {
      for (Block block : blocks.getAllBlocks()) {
        Replica replica = block.findReplica(worker);
        if (replica != null) {
          knownReplicas.put(block.getId(), replica);
          if (replica.state == Replica.State.PRESENT) {
            expectedBlocks.add(block);
          }
        }
      }
    }
    // Writers report the blocks of their grants themselves.
    List<WriteTarget> writeTargets = blocks.listWriteTargets(worker);
    long requestId = context.createId();
    long damageCount = worker.getDiskFault().damageCount();
    context.callWorker(
        worker,
        needsTakeOver(worker)
            ? new AdoptionMessage.TakeOver(context.lease, context.environment.getHost().address())
            : new BlockMessage.ListBlocks(context.lease),
        Timeouts.INVENTORY_MILLIS,
        reply -> {
          requests.getValue(worker).pending = false;
          requests.getValue(worker).nextMillis = context.getTimeMillis() + RETRY_MILLIS;
          if (takeOffers(worker, reply) instanceof BlockMessage.BlockList list) {
            worker.recordInventory(damageCount);
            blocks.unusableFiles.applyListing(worker, list, requestId);
            for (BlockInfo info : list.blocks()) {
              if (knownReplicas.containsKey(info.blockId())) {
                expectedBlocks.remove(blocks.findBlock(info.blockId()));
                confirmCopy(info.blockId(), knownReplicas.get(info.blockId()));
              } else if (info.blockId() < requestId
                  && writeTargets.stream()
                      .noneMatch(target -> target.containsBlock(info.blockId()))) {
                // Higher ids are of later grants, or of a successor on a worker that lost its
                // fence.
                addReplica(worker, info, list.durableIds().contains(info.blockId()));
              }
            }
            for (Block block : expectedBlocks) {
              blocks.deleteReplica(block, Objects.requireNonNull(knownReplicas.get(block.getId())));
            }
          } else {
            worker.recordReachability(false);
            if (reply.equals(new Message.Unreachable(false))) {
              worker.recordRefusedConnection();
            }
          }
        });
  }

  /** Passes on the offers in the reply to a takeover, and returns the rest of {@code reply}. */
  private Message takeOffers(WorkerState worker, Message reply) {
    if (reply instanceof AdoptionMessage.WorkerInventory inventory) {
      requests.getValue(worker).takenOver = true;
      earlierOutputs.addInventory(worker, inventory);
      return inventory.blocks();
    }
    return reply;
  }

  /** Makes a listed {@code replica} readable if the reply to its copy request was missed. */
  private void confirmCopy(long blockId, Replica replica) {
    if (replica.replyMissed && replica.state == Replica.State.WRITING) {
      replica.state = Replica.State.PRESENT;
      blocks.getChangedBlocks().add(Objects.requireNonNull(blocks.findBlock(blockId)));
    }
  }

  private void addReplica(WorkerState worker, BlockInfo info, boolean durable) {

    boolean unreferenced = referencesKnown && blocks.findBlock(info.blockId()) == null;
    Block block = blocks.registerListedBlock(info);
    if (block.findReplica(worker) == null) {
      Replica replica = blocks.addReplica(block, worker, Replica.State.PRESENT);
      replica.durable = durable;
      replica.listedChecksum = info.checksum();
      replica.checkListedChecksum(block.info);
      blocks.getChangedBlocks().add(block);
    }
    if (unreferenced || block.retired) {
      releaseBlock(block);
    }
  }
}
