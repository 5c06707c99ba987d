package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Block;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Keeps the result of an EXPORTING job replicated, and logs its holders when they change. */
final class ExportReplication {
  private static final long COMMIT_INTERVAL_MILLIS = 1000;

  private final JobServices job;
  private List<ResultManifest.Replicas> loggedBlocks;
  private boolean commitPending;
  private long nextCommitMillis;

  ExportReplication(JobServices job, ResultManifest manifest) {
    this.job = job;
    loggedBlocks = manifest.blocks();
    Set<Block> blocks = new HashSet<>();
    for (ResultManifest.Replicas replicas : loggedBlocks) {
      Block block = job.storage.blocks.registerBlock(replicas.block());
      job.storage.blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true);
      block.markReferenced(ReplicaCounts.FULL_REPLICAS);
      blocks.add(block);
    }
    // The input would otherwise occupy the room for new replicas under the cap.
    job.storage.inventory.retainOnly(blocks);
  }

  void commitHoldersIfDue() {
    if (job.context.getTimeMillis() >= nextCommitMillis) {
      var _ = commitHolders();
    }
  }

  /** Returns whether the log lists the present holders, and otherwise requests that. */
  boolean commitHolders() {
    nextCommitMillis = job.context.getTimeMillis() + COMMIT_INTERVAL_MILLIS;
    if (commitPending) {
      return false;
    }
    List<ResultManifest.Replicas> blocks = loggedBlocks.stream().map(this::updateHolders).toList();
    if (blocks.equals(loggedBlocks)) {
      return true;
    }
    commitPending = true;
    job.context.commitEntry(
        new CatalogMessage.RecordReplicas(job.context.lease, blocks),
        () -> {
          loggedBlocks = blocks;
          commitPending = false;
          job.context.requestAdvance();
        });
    return false;
  }

  /** A logged holder stays listed until it proves to lack the block, or others replace it. */
  private ResultManifest.Replicas updateHolders(ResultManifest.Replicas logged) {
    Block block = job.storage.blocks.registerBlock(logged.block());
    Set<String> workerIds = new TreeSet<>();
    block.listConfirmedWorkers().forEach(worker -> workerIds.add(worker.getInfo().id()));
    if (workerIds.size() < ReplicaCounts.FULL_REPLICAS) {
      for (String workerId : logged.workerIds()) {
        WorkerState worker = job.workers.findById(workerId);
        if (worker != null && (!worker.isInventoried() || block.isHeldBy(worker))) {
          workerIds.add(workerId);
        }
      }
    }
    return workerIds.equals(Set.copyOf(logged.workerIds()))
        ? logged
        : new ResultManifest.Replicas(logged.block(), List.copyOf(workerIds));
  }
}
