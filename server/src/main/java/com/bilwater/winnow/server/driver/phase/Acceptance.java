package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SideTable;
import com.bilwater.winnow.formats.schema.LatencyCheck;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.commit.Manifest;
import com.bilwater.winnow.server.driver.input.LoadedSource;
import com.bilwater.winnow.server.driver.input.SourceLoader;
import com.bilwater.winnow.server.driver.input.SourceTask;
import com.bilwater.winnow.server.driver.input.WidthPolicy;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.Task;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admits a loaded job, and commits its acceptance once the input is fsynced on as many machines as
 * {@code input-replicas} says, in two zones if there are several.
 */
final class Acceptance implements CommitQueue.Commit {
  /** Covers the page headers and block trailers of a small result. */
  private static final long RESULT_OVERHEAD_BYTES = 64 << 10;

  /** A job is not planned again before its acceptance, so a stalled round must not hold that up. */
  private static final long MAX_VALIDATION_MILLIS = 10_000;

  private static final String SINGLE_ZONE_NOTE =
      "Only one zone could store the input at acceptance. It is copied to a second when one"
          + " returns";

  /** Names the plan record with the limits, under which rounds start before they are logged. */
  record LimitsName() {}

  private final JobServices job;
  private final Stage loadStage;
  private final List<LoadedSource> sources;
  private final Map<String, String> sideSnapshotIds = new TreeMap<>();
  private final DriverMessage.ListedSources listedSources;

  private final List<String> notes;
  private final int fileCount;
  private final long uploadBytes;
  private final List<String> columns;
  private final InputStatistics statistics;
  private final Planner planner;

  /** Plans as if the load had not reduced its machine count. */
  private final Planner unreducedPlanner;

  private boolean reloadRequired;
  private final int replicaCount;
  private List<List<ClusterLimits>> checkedTiers = List.of();
  private Planner.@Nullable Choice choice;
  private BooleanSupplier validating = () -> false;

  /** The blocks of the last prepared manifest. */
  private List<Block> manifestBlocks = List.of();

  /**
   * Prepares plans for at most the {@code machineCount} that its blocks were sized for.
   *
   * @param loaders the main input's, then those of the side inputs in their declared order
   * @throws WinnowException if the job is refused
   */
  Acceptance(
      JobServices job,
      Algorithm algorithm,
      Stage loadStage,
      List<SourceLoader> loaders,
      DriverMessage.ListedSources listedSources,
      InputStatisticsCollector collector,
      Map<String, SideTable> sideTables,
      int machineCount) {
    this.job = job;
    this.loadStage = loadStage;
    this.listedSources = listedSources;
    SourceLoader loader = loaders.getFirst();
    sources = loaders.stream().map(SourceLoader::describeLoad).toList();
    List<SideDeclaration> sides = algorithm.listSideDeclarations(job.context.assignment.spec());
    for (int index = 0; index < sides.size(); index++) {
      String snapshotId = sources.get(index + 1).getSelection().snapshotId();
      if (snapshotId != null) {
        sideSnapshotIds.put(sides.get(index).name(), snapshotId);
      }
    }
    columns = loader.getSourceColumns();

    notes = loader.listNotes();
    fileCount = loader.getSources().parts().size();
    uploadBytes = loader.getUploadBytes();
    statistics =
        collector.getStatistics(loader.getSources().countBytes()).withSideTables(sideTables);
    replicaCount = job.storage.replicator.getInputReplicaCount();
    JobSpec spec = job.context.assignment.spec();
    spec.checkRowCounts(statistics, fileCount);
    LatencyCheck.checkWeights(spec, statistics, columns);
    job.context.logEvent("loaded " + statistics.recordCount() + " records");
    // Worker parts are loaded where they are.
    int writerCount =
        (int) loadStage.tasks.stream().mapToInt(Task::getLocalityGroup).distinct().count();
    int maxSlotCount =
        Math.min(
            WidthPolicy.widenToWriters(
                loader.getMaxSlotCount(), statistics.byteCount(), writerCount),
            WidthPolicy.getMaxSlotCount(job.workers.getRing().size()));
    // The size of compressed files does not bound that of the blocks.
    InputStatistics loadedStatistics =
        collector
            .getStatistics(Math.max(statistics.byteCount(), countLoadedBytes()))
            .withSideTables(sideTables);
    planner = new Planner(algorithm, spec, loadedStatistics, machineCount, maxSlotCount);
    unreducedPlanner = planner.withMaxMachineCount(loader.getMachineCount());
  }

  /**
   * Returns whether the job has a plan for the workers that are up. A job that needs others waits
   * for them, so that a passing failure does not refuse it. The plan counts degraded workers only
   * if no other fits.
   *
   * @throws WinnowException if the job would be refused with every worker up
   */
  boolean ensurePlanned() {
    List<ClusterLimits> upTiers =
        reserveThirdReplica(job.workers.listMemoryTiers(worker -> !worker.isDown()));
    List<ClusterLimits> memberTiers = reserveThirdReplica(job.workers.listMemoryTiers());
    List<ClusterLimits> healthyTiers =
        reserveThirdReplica(
            job.workers.listDurableMemoryTiers(
                worker -> !worker.isDown() && !job.workers.isFaulty(worker)));
    if (!checkedTiers.equals(List.of(healthyTiers, upTiers, memberTiers))) {
      checkedTiers = List.of(healthyTiers, upTiers, memberTiers);
      choice = planner.findPlan(healthyTiers).or(() -> planner.findPlan(upTiers)).orElse(null);
      if (choice == null) {
        unreducedPlanner.requirePlan(memberTiers);
        reloadRequired = unreducedPlanner.findPlan(upTiers).isPresent();
      } else {
        choice = findEarlierChoice(healthyTiers.isEmpty() ? upTiers : healthyTiers).orElse(choice);
      }
    }
    if (choice == null) {
      job.context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "workers that are down, without which the job does not fit; %d of %d machines are up%s"
              .formatted(
                  upTiers.getFirst().machineCount(),
                  memberTiers.getFirst().machineCount(),
                  job.workers.describeBlockingWorkers()));
    }
    return choice != null;
  }

  /** Returns whether the job has no plan only because its blocks are sized for fewer machines. */
  boolean isReloadRequired() {
    return choice == null && reloadRequired;
  }

  /** Returns the choice of an earlier driver, if the workers of {@code tiers} can carry it out. */
  private Optional<Planner.Choice> findEarlierChoice(List<ClusterLimits> tiers) {
    return Optional.ofNullable(
            job.scheduler.adoption.findPlan(
                LimitsName.class, new LimitsName(), ClusterLimits.class))
        .flatMap(limits -> planner.repeatPlan(limits, tiers));
  }

  private List<ClusterLimits> reserveThirdReplica(List<ClusterLimits> tiers) {
    int copyCount = replicaCount - ReplicaCounts.MIN_DURABLE_REPLICAS;
    return tiers.stream().map(tier -> tier.withExtraInputCopies(copyCount)).toList();
  }

  private Planner.Choice getChoice() {
    return Objects.requireNonNull(choice);
  }

  ClusterLimits getLimits() {
    return getChoice().limits();
  }

  long countLoadedBytes() {
    return Block.countBytes(loadStage.getBlocks(_ -> true));
  }

  /** Returns the job's peak disk use, either in its rounds or while its upload is still stored. */
  long getPlannedDiskBytes() {
    return Math.max(
        getChoice().plan().diskBytes()
            + getChoice().limits().extraInputCopyCount() * countLoadedBytes(),
        uploadBytes + replicaCount * countLoadedBytes());
  }

  long getPlannedResultBytes() {
    return getChoice().plan().resultBytes() + RESULT_OVERHEAD_BYTES;
  }

  /**
   * Creates the phase of the rounds. It starts only after the acceptance if the job {@code
   * hasUploads}.
   */
  Phase createComputePhase(Algorithm algorithm, boolean hasUploads) {
    job.scheduler.adoption.publishPlan(
        LimitsName.class, new LimitsName(), ClusterLimits.class, getChoice().limits());
    ComputePhase phase =
        new ComputePhase(job, algorithm, loadStage, statistics, getChoice().limits(), getChoice());
    int roundCount =
        hasUploads ? 0 : algorithm.countValidatingRounds(job.context.assignment.spec());
    long deadlineMillis = job.context.getTimeMillis() + MAX_VALIDATION_MILLIS;
    validating =
        () -> phase.isWithinFirstRounds(roundCount) && job.context.getTimeMillis() < deadlineMillis;
    return phase;
  }

  @Override
  public @Nullable Manifest prepareManifest() {
    if (!ensureDurable() || validating.getAsBoolean()) {
      return null;
    }
    manifestBlocks = loadStage.getBlocks(_ -> true);
    return new Manifest.Input(statistics, getChoice().limits(), loadStage.createRecords(), sources);
  }

  @Override
  public boolean isManifestOutdated() {
    return !manifestBlocks.equals(loadStage.getBlocks(_ -> true));
  }

  @Override
  public boolean ensureDurable() {
    return job.lineage.ensureReplicated(loadStage) && ensureThirdReplicas();
  }

  /** The blocks of a task that has run again start with two replicas. */
  private boolean ensureThirdReplicas() {
    if (replicaCount < ReplicaCounts.FULL_REPLICAS) {
      return true;
    }
    loadStage
        .getBlocks(_ -> true)
        .forEach(block -> job.storage.blocks.requireReplicas(block, replicaCount, true));
    return job.lineage.ensureReplicated(loadStage);
  }

  private List<String> listNotes() {
    return job.workers.isReducedToOneZone()
        ? Stream.concat(notes.stream(), Stream.of(SINGLE_ZONE_NOTE)).toList()
        : notes;
  }

  @Override
  public CatalogMessage.DriverRequest createRequest(ManifestPointer manifest) {
    for (Task task : loadStage.tasks) {
      job.scheduler.withdrawTask(task);
      task.forbidReruns();
    }
    manifestBlocks.forEach(block -> block.markReferenced(ReplicaCounts.MIN_DURABLE_REPLICAS));
    manifestBlocks = List.of();
    InputReport report =
        new InputReport(
            columns,
            fileCount,
            statistics.byteCount(),
            statistics.countSourceRows(),
            statistics.schema().getMetricName(),
            listNotes(),
            sources.getFirst().getSelection().snapshotId(),
            sideSnapshotIds);
    return new CatalogMessage.AcceptJob(
        job.context.lease,
        manifest,
        report,
        getChoice().plan(),
        getChoice().limits().taskMemoryBytes(),
        job.context.getCounters(),
        listedSources,
        List.of());
  }

  @Override
  public void finishCommit() {
    job.storage.placement.markAccepted();
    loadStage.discardRunTables();
    job.scheduler.adoption.setCommittedStageCount(1);
    loadStage.getBlocks(_ -> true).forEach(Block::markAccepted);
    loadStage.tasks.forEach(task -> ((SourceTask) task).discardSource());
    job.context.environment.getListingBudget().releaseReservation(job.context.lease);
    job.reloader.enableReloads(sources);
    job.replanner.enableReplans(planner.algorithm(), statistics, getChoice().limits());
  }

  @Override
  public String describeCommit() {
    return "accepted with " + statistics.recordCount() + " records";
  }
}
