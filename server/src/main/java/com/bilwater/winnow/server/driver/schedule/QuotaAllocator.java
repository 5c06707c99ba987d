package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Placement;
import com.bilwater.winnow.server.driver.output.QuotaSize;
import com.bilwater.winnow.server.driver.output.QuotaTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sizes the quotas of attempts, and so enforces the cap before a record is written.
 *
 * <p>While a machine has spare capacity, an attempt starts with a quota for its whole output and
 * its copies. Otherwise it gets one block at a time and the driver orders the copies, which wastes
 * no capacity.
 */
final class QuotaAllocator {
  private static final int MIN_QUOTA_BLOCKS = 4;
  private static final int MAX_QUOTA_BLOCKS = 64;

  /**
   * Each slot has two attempts, whose quotas are reserved on four workers. This keeps half of the
   * capacity free.
   */
  private static final int FREE_RECORDS_DIVISOR = 16;

  private static final int FREE_DISK_DIVISOR = 8;
  private static final int MAX_QUOTAS_PER_GRANT = 16;

  /** About as many records as a writer's buffer holds. */
  private static final long MAX_WRITE_BUFFER_RECORDS = 1 << 17;

  private final QuotaTable quotas;
  private final Placement placement;
  private boolean deferred;

  /** The share for blocks at which capacity was last short. It grows during loading. */
  private long shortStoredRecords = -1;

  QuotaAllocator(QuotaTable quotas, Placement placement) {
    this.quotas = quotas;
    this.placement = placement;
  }

  /** Returns whether a request was deferred since the last call. */
  boolean pollDeferral() {
    boolean wasDeferred = deferred;
    deferred = false;
    return wasDeferred;
  }

  /** Grants one block at a time until the cap has grown by half. */
  void reportShortage() {
    shortStoredRecords = placement.getCap().storedRecords();
    quotas.revokeOpenCopies();
  }

  /**
   * Returns the quota with which {@code attempt} starts, if its task writes and capacity is spare.
   */
  @Nullable BlockQuota grantInitialQuota(TaskAttempt attempt) {
    Task task = attempt.task;
    return task.stage.writesBlocks
        ? grantLocalQuota(
            attempt,
            MIN_QUOTA_BLOCKS + task.getWorkBytes() / BlockQuota.BLOCK_BYTES,
            task.estimateOutputRecords(),
            true)
        : null;
  }

  private @Nullable BlockQuota grantLocalQuota(
      TaskAttempt attempt, long expectedBlockCount, long expectedRecords, boolean replicated) {
    WorkerState writer = attempt.worker;
    RecordCap cap = placement.getCap();
    long maxBlockRecords = QuotaSize.getMaxBlockRecords(cap);
    int blockCount =
        Math.clamp(Math.min(expectedBlockCount, countSpareBlocks(writer)), 0, MAX_QUOTA_BLOCKS);
    long shareRecords =
        placement.getFreeRecords(writer) / FREE_RECORDS_DIVISOR / writer.getInfo().slotCount();
    // An open block reserves maxBlockRecords until it is complete.
    long usefulRecords =
        Math.min(
            blockCount * maxBlockRecords,
            Math.min(expectedRecords, Long.MAX_VALUE / 2) + maxBlockRecords);
    long recordCount =
        Math.max(
            Math.min(expectedRecords, maxBlockRecords), Math.clamp(shareRecords, 0, usefulRecords));
    QuotaSize size = QuotaSize.create(cap, blockCount, recordCount);
    if (cap.storedRecords() <= shortStoredRecords + shortStoredRecords / 2
        || blockCount < MIN_QUOTA_BLOCKS
        || !placement.canWriteLocally(writer, recordCount)
        || !hasSpareCapacity(writer, size, 1)) {
      return null;
    }
    List<WorkerState> candidates =
        new ArrayList<>(replicated ? placement.listSuccessors(writer) : List.of());
    // One pair of machines carries only a part of a link's rate, so quotas with a single successor
    // take turns.
    Collections.rotate(candidates, (int) Hashing.mixBits(attempt.id));
    List<WorkerState> successors = new ArrayList<>();
    for (WorkerState successor : candidates) {
      // Further successors only spread the load, so they take no capacity that a first one may
      // need. Deferred copies need all of them, to end soon after they start.
      int freeThirds = successors.isEmpty() || quotas.isDeferrable(attempt.output) ? 1 : 2;
      if (placement.canStore(successor, recordCount)
          && hasSpareCapacity(successor, size, freeThirds)) {
        successors.add(successor);
      }
    }
    return quotas.grantQuota(attempt.output, writer, successors, size);
  }

  private static long countSpareBlocks(WorkerState worker) {
    return worker.disk.estimateFreeBytes() / FREE_DISK_DIVISOR / BlockQuota.BLOCK_BYTES;
  }

  /**
   * Returns whether {@code size} leaves a block and {@code freeThirds} of the machine's share for
   * blocks free.
   */
  private boolean hasSpareCapacity(WorkerState worker, QuotaSize size, int freeThirds) {
    RecordCap cap = placement.getCap();
    return size.blockCount() <= countSpareBlocks(worker)
        && placement.getFreeRecords(worker) - size.recordCount()
            >= Math.max(size.maxBlockRecords(), cap.storedRecords() / 3 * freeThirds);
  }

  /** Returns the reply to {@code request}, or null if {@code attempt} must be cancelled. */
  @Nullable Message requestQuota(TaskAttempt attempt, DriverMessage.RequestQuota request) {
    if (request.requestIndex() < attempt.grantCount) {
      // A duplicate. The attempt waits only for the reply to its latest request.
      return attempt.lastGrant;
    }
    request.writtenBlocks().forEach(block -> quotas.registerBlock(attempt.output, block));
    for (long quotaId : request.closedQuotaIds()) {
      quotas.closeQuota(attempt.output, quotaId);
    }
    OutputKind kind = request.kind();
    BlockQuota local =
        grantLocalQuota(
            attempt,
            Math.max(MIN_QUOTA_BLOCKS, 2L * attempt.output.countBlocks()),
            kind.isCapped() ? Long.MAX_VALUE : 0,
            !kind.isShuffle());
    List<BlockQuota> granted = local == null ? grantSingleBlocks(attempt, kind) : List.of(local);
    if (granted.isEmpty() && attempt.prefetchRecords > 0) {
      // Admission does not count these records, so the attempt must not hold them while it waits.
      placement.disablePrefetchExtension();
      return null;
    }
    if (granted.isEmpty()) {
      deferred = true;
      return new DriverMessage.QuotaDeferred();
    }
    attempt.grantCount++;
    attempt.lastGrant =
        new DriverMessage.QuotaGrant(granted, attempt.writeBufferRecords.getOrDefault(kind, 0L));
    return attempt.lastGrant;
  }

  private List<BlockQuota> grantSingleBlocks(TaskAttempt attempt, OutputKind kind) {
    long maxRecords = kind.isCapped() ? QuotaSize.getMaxBlockRecords(placement.getCap()) : 0;
    WorkerState worker = placement.chooseFirstWorker(attempt.worker, Math.ceilDiv(maxRecords, 2));
    if (worker == null) {
      return List.of();
    }
    List<BlockQuota> granted =
        new ArrayList<>(List.of(grantSingleBlock(attempt, worker, maxRecords)));
    if (kind.isCapped() && !worker.equals(attempt.worker)) {
      extendWriteBuffer(attempt, kind, placement.getCap());
      // Saves a long stream most of its requests. It leaves at most half as many blocks unused as
      // it wrote.
      int blockCount = Math.min(MAX_QUOTAS_PER_GRANT, 1 + (attempt.output.countBlocks() + 1) / 2);
      while (granted.size() < blockCount && placement.hasSpareMachines()) {
        worker = placement.chooseFirstWorker(attempt.worker, maxRecords);
        if (worker == null) {
          break;
        }
        granted.add(grantSingleBlock(attempt, worker, maxRecords));
      }
    }
    return granted;
  }

  private BlockQuota grantSingleBlock(TaskAttempt attempt, WorkerState worker, long maxRecords) {
    return quotas.grantQuota(
        attempt.output,
        worker,
        List.of(),
        QuotaSize.create(
            placement.getCap(), 1, Math.clamp(placement.getFreeRecords(worker), 0, maxRecords)));
  }

  /** Lets a stream buffer up to one block, as far as the cap of its machine allows. */
  private static void extendWriteBuffer(TaskAttempt attempt, OutputKind kind, RecordCap cap) {
    MachineLedger machine = attempt.worker.getMachine();
    long freeRecords =
        cap.bufferedRecords() + cap.writeBufferRecords() - machine.getBufferedRecords();
    long missingRecords =
        Math.min(MAX_WRITE_BUFFER_RECORDS, cap.blockRecords())
            - attempt.writeBufferRecords.getOrDefault(kind, 0L);
    long addedRecords = Math.max(0, Math.min(freeRecords, missingRecords));
    attempt.worker.addBufferedRecords(addedRecords);
    attempt.writeBufferRecords.merge(kind, addedRecords, Long::sum);
  }
}
