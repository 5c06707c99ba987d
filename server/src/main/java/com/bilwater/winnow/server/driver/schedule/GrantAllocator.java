package com.bilwater.winnow.server.driver.schedule;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Grant;
import com.bilwater.winnow.server.driver.output.GrantTable;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the block ids and targets of attempts, so that most need no request to their driver.
 *
 * <p>A grant starts with a range on the attempt's own worker. Output that is not expected to fit
 * there gets one range per block on other workers. An unused range costs no message.
 */
final class GrantAllocator {
  private static final int MIN_LOCAL_BLOCKS = 4;
  private static final int MAX_LOCAL_BLOCKS = 64;
  private static final int MAX_COPY_TARGETS = 3;

  /** Each remote range scans the cluster, unless it has spare machines. */
  private static final int MIN_REMOTE_BLOCKS = 4;

  private static final int MAX_REMOTE_BLOCKS = 32;

  /** A task of a round often writes far less than it reads. */
  private static final int MAX_INITIAL_ROUND_BLOCKS = 8;

  private static final int FREE_DISK_DIVISOR = 8;

  /** Keeps the reservation of a remote block near the size at which its writer ends it. */
  private static final long MAX_BLOCK_RECORDS = 1 << 22;

  /** About as many records as a writer's buffer holds. */
  private static final long MAX_WRITE_BUFFER_RECORDS = 1 << 17;

  /**
   * After this many grants without a block, workers are taken to be fuller than the driver knows.
   */
  private static final int MAX_UNUSED_GRANTS = 3;

  /** Above the factor by which a load's records are overestimated from its bytes. */
  private static final int MIN_CAP_LAG = 6;

  /**
   * What an attempt is expected to write under one grant.
   *
   * @param blockCount the blocks that would suffice without a cap
   * @param replicated whether the output is expected to be round output
   * @param required whether a stream waits for the grant, which then has a range even if disks are
   *     short
   */
  private record Demand(
      long blockCount,
      long recordCount,
      int maxRemoteCount,
      boolean replicated,
      boolean required) {}

  private final GrantTable grants;
  private final Placement placement;

  private boolean deferred;

  GrantAllocator(GrantTable grants, Placement placement) {
    this.grants = grants;
    this.placement = placement;
  }

  /** Returns whether a request has found no target since the last call. */
  boolean pollDeferral() {
    boolean wasDeferred = deferred;
    deferred = false;
    return wasDeferred;
  }

  /** Returns the grant with which {@code attempt} starts, if it needs one. */
  @Nullable WriteGrant createInitialGrant(TaskAttempt attempt) {
    Task task = attempt.task;
    if (!task.stage.writesBlocks && attempt.prefetchRecords == 0) {
      return null;
    }
    Grant grant = grants.openGrant(attempt.output);
    long recordCount = task.estimateOutputRecords();
    if (task.stage.writesBlocks) {
      addRanges(
          attempt,
          grant,
          new Demand(
              MIN_LOCAL_BLOCKS + task.getWorkBytes() / WriteGrant.BLOCK_BYTES,
              recordCount,
              task.stage.durable ? MAX_REMOTE_BLOCKS : MAX_INITIAL_ROUND_BLOCKS,
              task.stage.durable || task.readsShuffle,
              false));
    }
    return describeGrant(attempt, grant, recordCount);
  }

  /** Returns the reply to {@code request}, or null if {@code attempt} must be cancelled. */
  @Nullable Message requestGrant(TaskAttempt attempt, DriverMessage.RequestGrant request) {
    if (request.requestIndex() < attempt.grantCount) {
      // A duplicate. The attempt waits only for the reply to its latest request.
      return new DriverMessage.GrantIssued(requireNonNull(attempt.lastGrant));
    }
    long minRecords = getMinBlockRecords(Long.MAX_VALUE);
    int knownBlockCount = attempt.output.countBlocks();
    grants.applyRequest(attempt.output, request, minRecords);
    if (attempt.task.stage.durable
        && prefersRequests(attempt.task)
        && attempt.output.countBlocks() > knownBlockCount
        && !placement.canWriteLocally(
            attempt.worker, minRecords, attempt.task.stage.copiesDeferrable)) {
      // The reported records raise the cap in the next pass, which may make room on the writer.
      return new DriverMessage.GrantDeferred();
    }
    OutputKind kind = request.kind();
    if (placement.chooseFirstWorker(attempt.worker, kind.isCapped() ? minRecords : 0) == null) {
      if (attempt.prefetchRecords > 0) {
        // Admission does not count these records, so the attempt must not hold them while it waits.
        placement.disablePrefetchExtension();
        return null;
      }
      if (placement.exceedsReducedBufferShare(attempt.worker.getMachine())) {
        return null;
      }
      deferred = true;
      return new DriverMessage.GrantDeferred();
    }
    attempt.unusedGrantCount = request.writtenBlocks().isEmpty() ? attempt.unusedGrantCount + 1 : 0;
    deferred |= attempt.unusedGrantCount > MAX_UNUSED_GRANTS;
    int blockCount = Math.max(MIN_LOCAL_BLOCKS, 2 * attempt.output.countBlocks());
    long recordCount = kind.isCapped() ? blockCount * getMaxBlockRecords() : 0;
    Grant grant = grants.openGrant(attempt.output);
    addRanges(
        attempt,
        grant,
        new Demand(
            blockCount,
            recordCount,
            Math.min(blockCount, MAX_REMOTE_BLOCKS),
            !kind.isShuffle(),
            true));
    WriteGrant issued = describeGrant(attempt, grant, Long.MAX_VALUE);
    attempt.grantCount++;
    attempt.lastGrant = issued;
    return new DriverMessage.GrantIssued(issued);
  }

  private void addRanges(TaskAttempt attempt, Grant grant, Demand demand) {
    WorkerState writer = attempt.worker;
    long minRecords = demand.recordCount() == 0 ? 0 : getMinBlockRecords(demand.recordCount());
    long remainingRecords = demand.recordCount();
    boolean loading = attempt.task.stage.copiesDeferrable;
    boolean local = placement.canWriteLocally(writer, 0, loading);
    boolean targetMissing = !placement.canWriteLocally(writer, minRecords, loading);
    if (local) {
      if (!hasSpareDisk(writer, MIN_LOCAL_BLOCKS) && !demand.required()) {
        return;
      }
      long localRecords =
          targetMissing
              ? 0
              : Math.clamp(placement.getUnplannedRecords(writer), 0, remainingRecords);
      // A writer whose machine has more room than this range may use asks again.
      boolean complete =
          addLocalRange(grant, writer, demand, localRecords)
              && hasSpareDisk(writer, MIN_LOCAL_BLOCKS);
      remainingRecords = complete ? remainingRecords - localRecords : 0;
    }
    remainingRecords = prefersRequests(attempt.task) ? 0 : remainingRecords;
    int maxCount = placement.hasSpareMachines() ? demand.maxRemoteCount() : MIN_REMOTE_BLOCKS;
    for (int count = 0; count < maxCount && (targetMissing || remainingRecords > 0); count++) {
      WorkerState worker = placement.chooseOverflowWorker(writer, minRecords);
      if (worker == null || (local && worker.equals(writer))) {
        return;
      }
      long recordCount = Math.clamp(placement.getUnplannedRecords(worker), 0, getMaxBlockRecords());
      boolean spare = recordCount >= minRecords && hasSpareDisk(worker, MIN_LOCAL_BLOCKS);
      if (!spare && !(targetMissing && demand.required())) {
        return;
      }
      long plannedRecords = Math.min(recordCount, Math.max(minRecords, remainingRecords));
      grants.addRange(
          grant,
          worker,
          demand.replicated() ? listCopyTargets(worker, 1, plannedRecords, 1) : List.of(),
          new GrantTable.RangeSize(1, 1, plannedRecords, minRecords),
          demand.replicated());
      extendWriteBuffer(attempt);
      remainingRecords -= plannedRecords;
      targetMissing = false;
    }
  }

  private boolean addLocalRange(Grant grant, WorkerState writer, Demand demand, long recordCount) {
    int maxBlockCount =
        hasSpareDisk(writer, MIN_LOCAL_BLOCKS)
            ? (int) Math.min(MAX_LOCAL_BLOCKS, countSpareBlocks(writer))
            : 1;
    int plannedBlockCount = (int) Math.min(demand.blockCount(), maxBlockCount);
    int blockCount =
        (int) Math.min(demand.blockCount() + recordCount / getMaxBlockRecords(), maxBlockCount);
    return grants.addRange(
        grant,
        writer,
        listCopyTargets(writer, plannedBlockCount, recordCount, MAX_COPY_TARGETS),
        new GrantTable.RangeSize(
            blockCount,
            plannedBlockCount,
            recordCount,
            Math.min(recordCount, getMaxBlockRecords())),
        demand.replicated());
  }

  private List<WorkerState> listCopyTargets(
      WorkerState holder, int blockCount, long recordCount, int maxCount) {
    return placement
        .listCopyTargets(holder, recordCount, Math.min(recordCount, getMaxBlockRecords()), maxCount)
        .stream()
        .filter(worker -> hasSpareDisk(worker, Math.max(MIN_LOCAL_BLOCKS, blockCount)))
        .toList();
  }

  private WriteGrant describeGrant(TaskAttempt attempt, Grant grant, long expectedRecords) {
    return new WriteGrant(
        grant.id,
        placement.issueShare(attempt.worker, 0),
        grant.describeRanges(),
        getMinBlockRecords(expectedRecords),
        getMaxBlockRecords(),
        placement.getCap().getMaxPageRecords(),
        attempt.writeBufferRecords,
        attempt.output.durable,
        attempt.task.stage.copiesDeferrable);
  }

  private long getMaxBlockRecords() {
    return Math.clamp(placement.getCap().blockRecords(), 1, MAX_BLOCK_RECORDS);
  }

  /**
   * Returns whether {@code task} should ask before each remote block. That costs little if blocks
   * end by their bytes, and it raises a cap that lags far behind the size of the input.
   */
  private boolean prefersRequests(Task task) {
    RecordCap cap = placement.getCap();
    double estimatedCapRecords =
        placement.getMaxInputFraction() * task.estimateOutputRecords() * task.stage.tasks.size();
    return getMaxBlockRecords() == MAX_BLOCK_RECORDS
        || (task.stage.durable
            && estimatedCapRecords
                > MIN_CAP_LAG * (double) (cap.storedRecords() + cap.bufferedRecords()));
  }

  private long getMinBlockRecords(long expectedRecords) {
    return Math.clamp(
        expectedRecords, 1, Math.ceilDiv(getMaxBlockRecords(), Placement.SMALL_BLOCK_DIVISOR));
  }

  private static boolean hasSpareDisk(WorkerState worker, int blockCount) {
    return blockCount <= countSpareBlocks(worker);
  }

  private static long countSpareBlocks(WorkerState worker) {
    return worker.disk.estimateFreeBytes() / FREE_DISK_DIVISOR / WriteGrant.BLOCK_BYTES;
  }

  /** Lets the attempt buffer up to one block, as far as the cap of its machine allows. */
  private void extendWriteBuffer(TaskAttempt attempt) {
    RecordCap cap = placement.getCap();
    long freeRecords =
        cap.bufferedRecords()
            + cap.writeBufferRecords()
            - attempt.worker.getMachine().getBufferedRecords();
    long missingRecords =
        Math.min(MAX_WRITE_BUFFER_RECORDS, cap.blockRecords()) - attempt.writeBufferRecords;
    long addedRecords = Math.max(0, Math.min(freeRecords, missingRecords));
    attempt.worker.addBufferedRecords(addedRecords);
    attempt.writeBufferRecords += addedRecords;
  }
}
