package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.JobStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Gives a second replica to shuffle output that is cheap to copy and feeds long tasks, and to all
 * of it while workers keep failing.
 *
 * <p>Every reduce task reads from every map task until it ends. With one replica, the loss of any
 * machine makes all reduce attempts wait for a rerun. See journal/fault-recovery.md.
 */
final class ShuffleReplication {
  /** The stream must be this many times smaller than its task's input. */
  private static final int MIN_REDUCTION_FACTOR = 16;

  private static final long MAX_COPY_WAIT_MILLIS = 1000;

  private final DriverContext context;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final List<Block> copiedBlocks = new ArrayList<>();
  private long lastCopyMillis;

  ShuffleReplication(DriverContext context, WorkerTable workers, JobStorage storage) {
    this.workers = workers;
    this.context = context;
    this.storage = storage;
  }

  /** Orders the copies of a finished task's output. */
  void copyOutput(Task task) {
    for (Map.Entry<OutputKind, List<Block>> stream : task.getStreams().entrySet()) {
      long byteCount = Block.countBytes(stream.getValue());
      boolean cheap =
          byteCount * MIN_REDUCTION_FACTOR <= task.getWorkBytes()
              && byteCount * task.stage.tasks.size() >= SpeculationPolicy.MIN_CRITICAL_TASK_BYTES;
      if (stream.getKey().isShuffle() && (cheap || workers.isChurning())) {
        for (Block block : stream.getValue()) {
          storage.blocks.requireReplicas(block, ReplicaCounts.MIN_DURABLE_REPLICAS, false);
          copiedBlocks.add(block);
        }
        lastCopyMillis = context.getTimeMillis();
      }
    }
  }

  /** Returns whether an attempt that starts a moment later would be given more replicas. */
  boolean isCopying() {
    return context.getTimeMillis() - lastCopyMillis < MAX_COPY_WAIT_MILLIS
        && !copiedBlocks.stream()
            .allMatch(block -> block.isRetired() || storage.replicator.isReplicated(block));
  }

  /** Deletes the copies, because the plan does not count them. */
  void releaseCopies() {
    copiedBlocks.forEach(storage.replicaRebalancer::deleteLaterReplicas);
    copiedBlocks.clear();
  }
}
