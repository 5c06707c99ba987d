package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DiskCapacity;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.input.SourceLoader;
import com.bilwater.winnow.server.driver.input.Upload;
import com.bilwater.winnow.server.driver.input.UploadCap;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import com.bilwater.winnow.server.driver.schedule.TaskAttempt;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a load within the input-fraction cap, and refuses one that cannot fit the cap or the disks.
 */
final class LoadCapacity {
  /** Three replicas of the input, and a quarter more for failed machines. */
  private static final double PLANNED_COPIES = 3.75;

  private final JobServices job;
  private final SourceLoader loader;

  private long provenRecordCount;
  private long loadedBytes;

  /** The machines over which replicas spread evenly, or 0 until they are counted. */
  private int spreadMachineCount;

  private int reducedMachineCount = Integer.MAX_VALUE;

  LoadCapacity(JobServices job, SourceLoader loader) {
    this.job = job;
    this.loader = loader;
  }

  /** Returns the number of machines that the cap is divided for. No plan may count more. */
  int getMachineCount() {
    return Math.min(reducedMachineCount, loader.getMachineCount());
  }

  /**
   * Lowers the machine count of a finished load until the share for blocks covers what earlier
   * drivers, which may have counted fewer machines, have stored.
   */
  void fitMachineCountToBlocks() {
    long storedRecords = Math.min(findMaxInheritedRecords(), createCap(1).storedRecords());
    int machineCount = getMachineCount();
    while (createCap(machineCount).storedRecords() < storedRecords) {
      machineCount--;
    }
    if (machineCount < getMachineCount()) {
      reduceMachineCount(machineCount);
    }
  }

  /** Returns the records of the fullest machine if the job had an earlier driver, or else 0. */
  private long findMaxInheritedRecords() {
    return job.context.lease.epoch() == 1 || job.context.assignment.maxInputFraction() >= 1
        ? 0
        : job.workers.getRing().stream()
            .mapToLong(worker -> worker.getMachine().getChargedRecords())
            .max()
            .orElse(0);
  }

  /** Takes what a machine stores beyond its share from the buffers, down to their minimum. */
  private RecordCap reduceBuffers(RecordCap cap) {
    long excessRecords = findMaxInheritedRecords() - cap.storedRecords();
    if (excessRecords <= 0) {
      return cap;
    }
    return new RecordCap(
        Math.max(createCap(1).bufferedRecords(), cap.bufferedRecords() - excessRecords),
        0,
        cap.storedRecords(),
        cap.blockRecords(),
        cap.clusterStoredRecords());
  }

  /**
   * Divides the cap of a stalled load for the machines that can store, if that gives blocks a
   * larger share, and returns whether it did.
   */
  boolean reduceMachineCountIfStalled(@Nullable Stage loadStage) {
    if ((loadStage == null && loader.getUpload() == null)
        || !job.context.hasWaitedFor(
            ErrorCode.INSUFFICIENT_WORKERS, Timeouts.RELAXED_PLACEMENT_MILLIS)
        || job.workers.isMajorityUnreachable()) {
      return false;
    }
    int machineCount = countStoringMachines();
    if (machineCount == 0
        || createCap(machineCount).storedRecords()
            <= createCap(getMachineCount()).storedRecords()) {
      return false;
    }
    reduceMachineCount(machineCount);
    updateCap(loadStage);
    return true;
  }

  private void reduceMachineCount(int machineCount) {
    job.context.logEvent("divides the cap of its load for " + machineCount + " machines");
    reducedMachineCount = machineCount;
    spreadMachineCount = 0;
    job.storage.placement.recordReducedBufferShare();
    if (loader.getUpload() != null) {
      loader.getUpload().reduceMachineCount(machineCount);
    }
  }

  /** Returns whether more machines can store than the cap was last reduced to. */
  boolean haveMachinesReturned() {
    return countStoringMachines() > reducedMachineCount;
  }

  /** Returns 0 if they are too few for an input. */
  private int countStoringMachines() {
    List<ClusterLimits> tiers =
        job.workers.listDurableMemoryTiers(
            worker -> !worker.isLost() && !worker.getDiskFault().failing());
    return tiers.isEmpty() ? 0 : tiers.getFirst().machineCount();
  }

  private RecordCap createCap(int machineCount) {
    return RecordCap.create(
        job.context.assignment.maxInputFraction(), provenRecordCount, machineCount);
  }

  /**
   * Sets the cap from the records that {@code loadStage} has stored, which is never above the final
   * cap.
   */
  void updateCap(@Nullable Stage loadStage) {
    long loadedCount = loadStage == null ? 0 : loadStage.getRoundRecordCount();
    loadedBytes = loadStage == null ? 0 : loadStage.getRoundByteCount();
    for (Task task : job.scheduler.getStartedTasks()) {
      if (task.stage.equals(loadStage) && !task.isFinished()) {
        long recordCount = 0;
        long byteCount = 0;
        for (TaskAttempt attempt : task.attempts) {
          recordCount = Math.max(recordCount, attempt.output.getRoundRecordCount());
          byteCount = Math.max(byteCount, attempt.output.getRoundByteCount());
        }
        loadedCount += recordCount;
        loadedBytes += byteCount;
      }
    }
    provenRecordCount =
        Math.max(provenRecordCount, Math.max(loadedCount, loader.getCountedRecords()));
    RecordCap cap = reduceBuffers(createCap(getMachineCount()));
    Upload upload = loader.getUpload();
    job.storage.placement.setCap(
        upload == null
            ? enlargeBlocks(cap, loadStage)
            : upload.getRemainingCap(cap, provenRecordCount));
  }

  /**
   * Gives a block the part of a share that the input leaves free on an average machine, or a whole
   * share if the load leaves many machines empty. {@link RecordCap} leaves room for a block beside
   * the largest plan, but a load stores only the input. See journal/message-counts.md.
   */
  private RecordCap enlargeBlocks(RecordCap cap, @Nullable Stage loadStage) {
    if (cap.equals(RecordCap.UNLIMITED)) {
      return cap;
    }
    if (spreadMachineCount == 0) {
      spreadMachineCount =
          Math.clamp(
              countSpreadMachines(worker -> WorkerEligibility.isInService(worker.getInfo())),
              1,
              getMachineCount());
    }
    boolean narrow =
        loadStage != null
            && PLANNED_COPIES
                    * (loadStage.tasks.size() + (double) provenRecordCount / cap.storedRecords())
                <= spreadMachineCount;
    long spareRecords =
        cap.storedRecords()
            - (narrow ? 0 : (long) (PLANNED_COPIES * provenRecordCount / spreadMachineCount));
    return new RecordCap(
        cap.bufferedRecords(),
        cap.writeBufferRecords(),
        cap.storedRecords(),
        Math.max(cap.blockRecords(), Math.min(spareRecords, getMaxBlockRecords(cap))),
        cap.clusterStoredRecords());
  }

  /**
   * A small cluster can repair a block only within the room that its plan leaves. So its blocks
   * only anticipate the size that the final cap is expected to allow.
   */
  private long getMaxBlockRecords(RecordCap cap) {
    int machineCount = getMachineCount();
    long maxRecords = RecordCap.getMaxInputBlockRecords(cap.storedRecords(), machineCount);
    if (machineCount > NetworkModel.CONNECTED_PEER_COUNT) {
      return maxRecords;
    }
    RecordCap expectedCap =
        RecordCap.create(
            job.context.assignment.maxInputFraction(),
            loader.getEstimatedMinRecords(),
            machineCount);
    return Math.min(maxRecords, expectedCap.blockRecords());
  }

  /** With several zones, the machines outside the largest one hold half of the replicas. */
  private int countSpreadMachines(Predicate<WorkerState> filter) {
    List<WorkerInfo> workers =
        job.workers.getRing().stream().filter(filter).map(WorkerState::getInfo).toList();
    return (int) workers.stream().map(WorkerInfo::machineId).distinct().count()
        - ReplicaPlanner.countUnmatchedMachines(workers);
  }

  /** Charges what is left of an upload, for which the rounds set no share of the cap aside. */
  void chargeUndeletedChunks() {
    job.storage.blocks.chargeRetiredChunks(provenRecordCount, loader.getSources().countBytes());
  }

  /**
   * Refuses a blocked job whose input replicas exceed the cap even with every machine up. A load
   * that can finish is left to admission, which names the exact remedy.
   */
  void checkCap() {
    if (job.context.getWaitMillis() == 0 || getMachineCount() < loader.getMachineCount()) {
      return;
    }
    RecordCap cap = job.storage.placement.getCap();
    int machineCount = loader.getMachineCount();
    int replicaCount = job.storage.replicator.getInputReplicaCount();
    if (loader.getUpload() != null) {
      // Uploaded chunks reduce storedRecords only.
      checkUploadCap(cap.storedRecords(), machineCount, replicaCount);
    } else if (replicaCount * provenRecordCount > cap.clusterStoredRecords()) {
      throw new WinnowException(
          ErrorCode.INPUT_FRACTION_EXCEEDED,
          ("%d machines cannot store %d replicas of the input at input fraction %s. Use"
                  + " --max-input-fraction 1 or the smaller value that 'winnow plan' prints for"
                  + " its record count, or add machines")
              .formatted(machineCount, replicaCount, job.context.assignment.maxInputFraction()));
    }
  }

  private void checkUploadCap(long remainingRecords, int machineCount, int replicaCount) {
    boolean fitsZones =
        !job.workers.getTopology().hasSeveralZones()
            || UploadCap.holdsInput(
                remainingRecords,
                countSpreadMachines(job.workers::isMember),
                ReplicaCounts.MIN_DURABLE_REPLICAS * provenRecordCount);
    if (!fitsZones
        || !UploadCap.holdsInput(
            remainingRecords, machineCount, replicaCount * provenRecordCount)) {
      throw new WinnowException(
          ErrorCode.INPUT_FRACTION_EXCEEDED,
          ("%d machines cannot store %d replicas of the input%s and its uploaded files at input"
                  + " fraction %s. Use --max-input-fraction 1, add machines, or put the input where"
                  + " the workers can read it")
              .formatted(
                  machineCount,
                  replicaCount,
                  fitsZones ? "" : " in two zones",
                  job.context.assignment.maxInputFraction()));
    }
  }

  /** Refuses a blocked job whose upload and loaded part already need more than all disks. */
  void checkDiskSpace() {
    if (loadedBytes > 0 && job.context.getWaitMillis() > 0) {
      DiskCapacity.requireCapacity(
          job.workers.getRing(),
          loader.getUploadBytes() + job.storage.replicator.getInputReplicaCount() * loadedBytes);
    }
  }
}
