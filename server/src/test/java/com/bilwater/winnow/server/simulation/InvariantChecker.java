package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.commit.ManifestInspector;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the promises against the modelled disks at each write, deletion and log entry.
 *
 * <p>A driver cannot know of a fault that has just happened, so a replica that a fault destroyed
 * counts as present where replicas are counted.
 */
final class InvariantChecker {
  private static final long COLLECTION_TIMEOUT_MILLIS = 60_000;
  private static final long JOB_TIMEOUT_MILLIS = 600_000;

  private final SimulatedCluster cluster;

  /** A result may be published on 2 machines only if no third one was usable at some time. */
  private long minUpMachineCount = Long.MAX_VALUE;

  /** Whether a successor may plan other tasks for a committed round. */
  boolean allowsChangedTasks;

  /** Whether a driver may throw, as long as that does not end its job. */
  boolean allowsDriverErrors;

  InvariantChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void checkInvariant(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new AssertionError(format.formatted(arguments));
    }
  }

  /** Accounts for records that a machine starts or stops storing or buffering. */
  void addHeldRecords(SimulatedJob job, String machineId, long recordCount) {
    long heldCount = job.heldRecordsByMachine.merge(machineId, recordCount, Long::sum);
    if (heldCount > job.capRecords) {
      List<BlockInfo> blocks =
          job.blocks.values().stream()
              .filter(
                  block ->
                      block.replicas.keySet().stream()
                          .anyMatch(disk -> disk.machineId.equals(machineId)))
              .map(block -> block.info)
              .toList();
      throw new AssertionError(
          "P4: %s holds %d records of %s job %d with %s input, above the cap of %d: %s"
              .formatted(
                  machineId,
                  heldCount,
                  cluster.catalog.getJob(job.id).getState(),
                  job.id,
                  job.input.location,
                  job.capRecords,
                  blocks));
    }
  }

  /** Checks the deletion of an intact replica of {@code block}. */
  void checkDeletion(SimulatedBlock block) {
    int machineCount = block.countMachines(SimulatedBlock.Replica::isIntact);
    if (block.job.essentialBlocks.contains(block)) {
      checkInvariant(
          machineCount + block.countUnrepairedLosses() >= 2,
          "Early deletion: committed %s is left on %d machines",
          block,
          machineCount);
    }
    block.lost |= machineCount == 0 && block.countUnrepairedLosses() >= 2;
  }

  /** Applies a committed record to the catalog, and checks the transition. */
  @Nullable Reason applyRecord(CatalogRecord record, LogTime time) {
    if (!(record instanceof CatalogRecord.ApplyDriverRequest(var request))) {
      cluster.loop.logEvent("commits", record);
      Reason rejection = cluster.catalog.applyRecord(record, time);
      if (record instanceof CatalogRecord.FinishRepair finish
          && rejection == null
          && finish.loss() == null) {
        SimulatedJob job = cluster.getJob(finish.lease().jobId());
        for (ResultManifest.Replicas replicas :
            cluster.catalog.getResult(job.id).decodeManifest().blocks()) {
          addEssentialBlock(
              "Repair", job.blocks.get(replicas.block().blockId()), replicas.workerIds().size());
        }
      }
      if (record instanceof CatalogRecord.EndJob(long jobId, Reason reason)
          && reason.code() == ErrorCode.INSUFFICIENT_DISK
          && cluster.getJob(jobId).diskFailureAllowed) {
        cluster.getJob(jobId).essentialBlocks.clear();
      }
      if (record instanceof CatalogRecord.MarkWorkerDown
          || record instanceof CatalogRecord.SetWorkerMode) {
        recordUsableMachines(List.of());
      }
      return rejection;
    }
    long jobId = request.lease().jobId();
    JobEntry before = cluster.catalog.getJob(jobId);
    Reason rejection = cluster.catalog.applyRecord(record, time);
    if (!cluster.catalog.getJob(jobId).equals(before)) {
      cluster.loop.logEvent("commits", request);
      checkInvariant(
          request.lease().equals(before.getLease()),
          "Fencing: stale %s changed a job at %s",
          request.lease(),
          before.getLease());
      checkTransition(cluster.getJob(jobId), before, request);
    }
    return rejection;
  }

  private void checkTransition(
      SimulatedJob job, JobEntry before, CatalogMessage.DriverRequest request) {
    switch (request) {
      case CatalogMessage.ReserveDisk _,
          CatalogMessage.ResetAttempts _,
          CatalogMessage.RecordListing _,
          CatalogMessage.ConsumeMarkers _,
          CatalogMessage.RecordUpload _,
          CatalogMessage.AcquireExportLease _,
          CatalogMessage.RecordExportUpload _,
          CatalogMessage.AbandonExport _,
          CatalogMessage.RecordStoppedWorkers _,
          CatalogMessage.FinishExport _ -> {}
      case CatalogMessage.RecordReplicas record ->
          record
              .blocks()
              .forEach(
                  replicas ->
                      addEssentialBlock(
                          "Repair",
                          job.blocks.get(replicas.block().blockId()),
                          replicas.workerIds().size()));
      case CatalogMessage.ReplanJob _ -> discardRoundManifests(job, before);
      case CatalogMessage.ChangeLimits change -> {
        checkInvariant(
            allowsChangedTasks || !String.valueOf(change.cause()).contains("other tasks"),
            "Replay: %s",
            change.cause());
        if (!change.keepsRounds()) {
          discardRoundManifests(job, before);
        }
        Manifest manifest = Manifest.decodeManifest(readManifestBytes(job, change.manifest()));
        checkInvariant(
            manifest instanceof Manifest.Limits(var limits, _, _)
                && limits.taskMemoryBytes() == change.taskMemoryBytes(),
            "P4: job %d changes to %d bytes of task memory with the manifest %s",
            job.id,
            change.taskMemoryBytes(),
            manifest);
      }
      case CatalogMessage.CommitBatch batch ->
          batch.requests().forEach(element -> checkTransition(job, before, element));
      // A batch may repeat requests that were checked when an earlier entry applied them.
      case CatalogMessage.AcceptJob _ when before.getState() != JobState.LOADING -> {}
      case CatalogMessage.CommitRound commit
          when commit.roundIndex() < before.execution().rounds().size() -> {}
      case CatalogMessage.AcceptJob accept -> {
        readManifest(job, accept.manifest()).forEach(block -> addEssentialBlock("P1", block, 2));
        job.input.accepted = true;
        checkPlannedDisk();
      }
      case CatalogMessage.CommitRound commit -> {
        for (SimulatedBlock block : readManifest(job, commit.manifest())) {
          int machineCount = block.countMachines(SimulatedBlock.Replica::isIntact);
          // A rerun may replace the output while its commit is in flight.
          checkInvariant(
              machineCount + block.lostReplicaCount + block.deletedReplicaCount >= 2,
              "S2: round output %s is committed on %d machines",
              block,
              machineCount);
        }
      }
      case CatalogMessage.PublishResult publish -> checkPublication(job, publish.manifest());
      case CatalogMessage.FailJob _
          when allowsDriverErrors && !cluster.catalog.getJob(job.id).isFinished() -> {}
      case CatalogMessage.FailJob fail -> {
        checkFailure(job, before.getState(), fail.reason());
        if (!before.isFinished()) {
          job.essentialBlocks.clear();
        }
      }
    }
  }

  private static void discardRoundManifests(SimulatedJob job, JobEntry before) {
    before.execution().manifests().stream()
        .skip(1)
        .filter(ManifestPointer.Stored.class::isInstance)
        .flatMap(pointer -> ((ManifestPointer.Stored) pointer).blockIds().stream())
        .map(job.blocks::get)
        .forEach(job.essentialBlocks::remove);
  }

  private void checkPlannedDisk() {
    long plannedBytes =
        cluster.catalog.getJobs().stream()
            .filter(job -> !job.isFinished() && job.getState() != JobState.LOADING)
            .mapToLong(job -> cluster.getJob(job.id()).getPlan().diskBytes())
            .sum();
    long capacityBytes = cluster.addresses.size() * cluster.topology.diskBytes();
    checkInvariant(
        plannedBytes <= capacityBytes,
        "Admission: accepted jobs plan %d bytes on disks of %d",
        plannedBytes,
        capacityBytes);
  }

  private static List<SimulatedBlock> readManifest(SimulatedJob job, ManifestPointer pointer) {
    return ManifestInspector.listCommittedBlockIds(readManifestBytes(job, pointer)).stream()
        .map(job.blocks::get)
        .toList();
  }

  /** Also checks the replicas of a manifest that is stored in blocks. */
  private static byte[] readManifestBytes(SimulatedJob job, ManifestPointer pointer) {
    return switch (pointer) {
      case ManifestPointer.Inline inline -> inline.bytes();
      case ManifestPointer.Stored stored -> {
        ByteArrayOutputStream parts = new ByteArrayOutputStream();
        for (long blockId : stored.blockIds()) {
          addEssentialBlock("P1", job.blocks.get(blockId), 2);
          parts.writeBytes(job.blocks.get(blockId).manifestBytes);
        }
        yield parts.toByteArray();
      }
    };
  }

  private static void addEssentialBlock(String promise, SimulatedBlock block, int expectedCount) {
    int machineCount = block.countMachines(replica -> replica.isIntact() && replica.durable);
    checkInvariant(
        machineCount + block.lostDurableReplicaCount >= expectedCount,
        "%s: %s is committed with %d fsynced machines; expected %d",
        promise,
        block,
        machineCount,
        expectedCount);
    block.job.essentialBlocks.add(block);
  }

  private void checkPublication(SimulatedJob job, ResultManifest manifest) {
    job.essentialBlocks.clear();
    for (ResultManifest.Replicas replicas : manifest.blocks()) {
      List<String> racks =
          replicas.workerIds().stream()
              .map(id -> cluster.getWorker(id).info.rack())
              .distinct()
              .toList();
      job.publishedInOneRack |= racks.size() == 1 && !racks.getFirst().isEmpty();
    }
    long checksum = 0;
    ResultManifest.Table table = manifest.tables().getFirst();
    for (BlockSlice slice : table.slices()) {
      SimulatedBlock block = job.blocks.get(slice.blockId());
      addEssentialBlock("P5", block, Math.clamp(minUpMachineCount, 2, getFullReplicaCount()));
      checksum += block.records.sliceRange(slice.firstRecord(), slice.recordCount()).getChecksum();
    }
    List<Long> segments = SequentialExecution.computeResultChecksums(job.shape, job.input.rows);
    long expected = segments.stream().mapToLong(Long::longValue).sum();
    String digest =
        TableDigestSink.combineDigests(segments.stream().map(Long::toHexString).toList());
    checkInvariant(
        checksum == expected && table.digest().equals(digest),
        "P2: job %d publishes checksum %x with digest %s; expected %x",
        job.id,
        checksum,
        table.digest(),
        expected);
  }

  /** Treats those of {@code degradedWorkerIds} as down whose modelled fault prevents every copy. */
  void recordDegradedWorkers(List<String> degradedWorkerIds) {
    recordUsableMachines(
        degradedWorkerIds.stream()
            .filter(
                id ->
                    !cluster.getWorker(id).health.canStoreBlocks()
                        || cluster.network.isOnPartition(cluster.getWorker(id).address))
            .toList());
  }

  /** Records the machines that are up, without the workers that can store no block. */
  void recordUsableMachines(List<String> unusableWorkerIds) {
    minUpMachineCount = Math.min(minUpMachineCount, countUpMachines(unusableWorkerIds));
  }

  private long countUpMachines(List<String> unusableWorkerIds) {
    return cluster.catalog.getWorkers().getEntries().stream()
        .filter(worker -> !unusableWorkerIds.contains(worker.getId()))
        .filter(worker -> worker.getState() == WorkerInfo.State.UP)
        .map(worker -> worker.getInfo().machineId())
        .distinct()
        .count();
  }

  private int getFullReplicaCount() {
    return Math.min(3, cluster.topology.machineCount());
  }

  private static void checkFailure(SimulatedJob job, JobState state, Reason reason) {
    boolean justified =
        switch (reason.code()) {
          case INPUT_LOST, RESULT_LOST ->
              job.essentialBlocks.stream().anyMatch(block -> block.lost);
          default -> state == JobState.LOADING && job.allowedRefusals.contains(reason.code());
        };
    checkInvariant(justified, "P1: %s job %d fails with %s", state, job.id, reason);
  }

  /** Runs the cluster until all jobs have ended, results are repaired and garbage is collected. */
  void checkTermination() {
    checkInvariant(
        cluster.loop.runUntil(cluster::isQuiescent, JOB_TIMEOUT_MILLIS),
        "P1: jobs do not end: %s",
        cluster.catalog.getJobs().stream()
            .map(job -> String.valueOf(cluster.coordinator.leader.getJobStatus(job).progress()))
            .toList());
    cluster.loop.runUntil(
        () -> findMisplacedBlock() == null,
        HostedDriver.SETTINGS.waitTimeoutMillis() + COLLECTION_TIMEOUT_MILLIS);
    String violation = findMisplacedBlock();
    checkInvariant(violation == null, "%s", violation);
  }

  private @Nullable String findMisplacedBlock() {
    for (SimulatedJob job : cluster.jobsByName.values()) {
      boolean resultLost = job.essentialBlocks.stream().anyMatch(block -> block.lost);
      JobEntry entry = cluster.catalog.findJobByRequestId(job.spec.name());
      if (!resultLost && entry.getResult() != null && entry.getReason() != null) {
        return "Repair: the intact result of job " + entry.id() + " has " + entry.getReason();
      }
      for (SimulatedBlock block : job.essentialBlocks) {
        int machineCount = block.countMachines(replica -> replica.durable);
        if (!resultLost && block.replicas.size() > getFullReplicaCount()) {
          return "Surplus: result " + block + " keeps " + block.replicas.size() + " replicas";
        }
        if (!resultLost && machineCount < getFullReplicaCount()) {
          return "Repair: result " + block + " stays on " + machineCount + " machines";
        }
      }
    }
    for (SimulatedWorker worker : cluster.getWorkers()) {
      for (SimulatedBlock block : worker.disk.listBlocks(_ -> true)) {
        if (!block.job.essentialBlocks.contains(block)) {
          return "Garbage: " + block + " stays on " + worker.address;
        }
      }
    }
    return null;
  }
}
