package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;

/** Answers the tasks' requests for blocks, and so enforces the cap before a record is written. */
final class BlockAllocator {
  /** Keeps the reservation of an open block near the size at which its writer ends it. */
  private static final long MAX_BLOCK_RECORDS = 1 << 22;

  private static final int PAGES_PER_BUFFER = 8;

  private final BlockTable blocks;
  private final Placement placement;
  private final TaskScheduler scheduler;
  private boolean deferred;

  BlockAllocator(BlockTable blocks, Placement placement, TaskScheduler scheduler) {
    this.blocks = blocks;
    this.placement = placement;
    this.scheduler = scheduler;
  }

  /** Returns whether a request was deferred since the last call. */
  boolean pollDeferral() {
    boolean wasDeferred = deferred;
    deferred = false;
    return wasDeferred;
  }

  Message allocateBlock(DriverMessage.AllocateBlock request) {
    TaskAttempt attempt = scheduler.findAttempt(request.attemptId());
    if (attempt == null || attempt.cancelled) {
      return createCancellation(request);
    }
    OutputKind kind = request.kind();
    List<Block> stream = attempt.streams.getOrDefault(kind, new ArrayList<>());
    if (request.previous() != null) {
      blocks.completeBlock(stream.get(request.blockIndex() - 1), request.previous());
    }
    RecordCap cap = kind.isCapped() ? placement.getCap() : RecordCap.UNLIMITED;
    if (request.blockIndex() == stream.size()) {
      long maxRecords = kind.isCapped() ? Math.min(MAX_BLOCK_RECORDS, cap.blockRecords()) : 0;
      WorkerState worker = placement.chooseFirstWorker(attempt.worker, Math.ceilDiv(maxRecords, 2));
      if (worker == null) {
        deferred = true;
        return new DriverMessage.AllocationDeferred();
      }
      Block block =
          blocks.allocateBlock(worker, Math.clamp(placement.getFreeRecords(worker), 0, maxRecords));
      if (!kind.isShuffle()) {
        blocks.requireReplicas(block, Replicator.MIN_DURABLE_REPLICAS, attempt.task.stage.durable);
      }
      stream.add(block);
      attempt.streams.put(kind, stream);
    }
    Block block = stream.get(request.blockIndex());
    if (block.complete) {
      // A delayed duplicate of a request that was already answered.
      return createCancellation(request);
    }
    long maxRecords = kind.isCapped() ? block.info.recordCount() : cap.blockRecords();
    int maxPageRecords =
        Math.clamp(
            Math.min(maxRecords, cap.bufferedRecords() / PAGES_PER_BUFFER), 1, Integer.MAX_VALUE);
    return new DriverMessage.BlockAllocation(
        block.getId(), block.replicas.getFirst().worker.info.address(), maxRecords, maxPageRecords);
  }

  private static Message createCancellation(DriverMessage.AllocateBlock request) {
    return new Message.Failure(
        new Reason(
            ErrorCode.CANCELLED,
            "Attempt %d no longer writes block %d"
                .formatted(request.attemptId(), request.blockIndex())));
  }
}
