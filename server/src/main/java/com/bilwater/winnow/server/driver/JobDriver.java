package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.input.InputReloader;
import com.bilwater.winnow.server.driver.input.Upload;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.phase.CapacityReclaimer;
import com.bilwater.winnow.server.driver.phase.ComputePhase;
import com.bilwater.winnow.server.driver.phase.ExportPhase;
import com.bilwater.winnow.server.driver.phase.LoadPhase;
import com.bilwater.winnow.server.driver.phase.OutputCheckPhase;
import com.bilwater.winnow.server.driver.phase.Phase;
import com.bilwater.winnow.server.driver.phase.RecoveryPhase;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one job under one lease, from loading or recovery to publication.
 *
 * <p>The driver is single-threaded and level-triggered: events only update its tables, and each
 * pass compares those with what the job needs and sends the requests that close the gap. It keeps
 * no state that a successor cannot rebuild from the log and the workers.
 */
public final class JobDriver {

  /**
   * A pass scans the workers, the started tasks and the changed blocks, so larger jobs make fewer
   * passes.
   */
  private static final long SCANNED_ENTRIES_PER_MILLI = 400;

  private static final long MAX_ADVANCE_DELAY_MILLIS = 100;

  private static final long MAX_ISOLATED_WAIT_MILLIS = 15_000;

  private final DriverContext context;
  private final AlgorithmRegistry algorithms;
  private final WorkerTable workers;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final InputReloader reloader;
  private final Lineage lineage;
  private final CommitQueue commits;
  private final CapacityReclaimer reclaimer;
  private @Nullable Phase phase;
  private boolean uploadReported;

  /** Empty once the load phase owns it. */
  private UploadOffer offer;

  /** Creates a driver with the default settings. */
  public JobDriver(
      JobAssignment assignment, AlgorithmRegistry algorithms, DriverEnvironment environment) {
    this(assignment, algorithms, environment, DriverSettings.DEFAULTS);
  }

  public JobDriver(
      JobAssignment assignment,
      AlgorithmRegistry algorithms,
      DriverEnvironment environment,
      DriverSettings settings) {
    this.algorithms = algorithms;
    offer = Objects.requireNonNullElse(assignment.upload(), UploadOffer.EMPTY);
    context =
        new DriverContext(assignment.withoutUpload(), environment, settings, this::advanceJob);
    workers = new WorkerTable(context);
    storage = new JobStorage(context, workers);
    scheduler = new TaskScheduler(context, workers, storage);
    reloader = new InputReloader(context, workers, storage, scheduler);
    lineage = new Lineage(context, storage.blocks, scheduler, storage.replicator, reloader);
    commits =
        new CommitQueue(context, workers, storage.blocks, storage.placement, storage.replicator);
    reclaimer =
        new CapacityReclaimer(context, workers, storage, scheduler, lineage, commits, reloader);
  }

  /** Starts the job. Like every other method, it must be called on the driver's thread. */
  public void start() {
    context.runAction(this::runTick);
  }

  private void runTick() {
    if (context.getWaitMillis() > MAX_ISOLATED_WAIT_MILLIS && workers.isMajorityUnreachable()) {
      context.stopDriver("losing contact with most healthy workers");
      return;
    }
    context.scheduleAction(DriverContext.TICK_MILLIS, this::runTick);
    context.requestAdvance();
    reportProgress();
  }

  private void reportProgress() {
    uploadReported = isUploadRequired();
    Stage stage =
        phase == null ? new Stage("starting", Stage.Output.NONE) : phase.getCurrentStage();
    context.environment.reportProgress(
        new DriverProgress(
            context.lease,
            stage.name,
            stage.countFinishedTasks(),
            stage.tasks.size(),
            context.getWaitSubject() == null && scheduler.isWaitingForCore()
                ? "a free core"
                : context.getWaitSubject(),
            uploadReported,
            storage.replicator.countUnderReplicatedBlocks(),
            context.getCounters(),
            context.getInputBytes()));
  }

  private void advanceJob() {
    workers.refreshWorkers();
    context.setAdvanceDelayMillis(
        Math.min(
            MAX_ADVANCE_DELAY_MILLIS,
            (workers.getRing().size()
                    + storage.blocks.getChangedBlocks().size()
                    + scheduler.countScannedTasks())
                / SCANNED_ENTRIES_PER_MILLI));
    Phase next = phase == null ? createFirstPhase() : phase;
    if (next == null) {
      return;
    }
    offer = UploadOffer.EMPTY;
    do {
      phase = next;
      next = phase.advancePhase();
    } while (!next.equals(phase));
    if (isUploadRequired() != uploadReported) {
      // The client waits for this change.
      reportProgress();
    }
    boolean replicaTargetsKnown = next.hasReplicaTargets();
    context.runAction(() -> sendRequests(replicaTargetsKnown));
  }

  /**
   * Sends every request that the present state calls for. No replica is surplus unless {@code
   * replicaTargetsKnown}.
   */
  private void sendRequests(boolean replicaTargetsKnown) {
    commits.advanceCommits();
    storage.inventory.sendRequests();
    storage.quotas.checkWriters();
    reloader.checkReloads();
    scheduler.launchAttempts(reclaimer.getMaxLaunchStageIndex());
    storage.replicator.sendRequests();
    if (replicaTargetsKnown) {
      reclaimer.reclaimDiskSpace();
      if (scheduler.pollDeferral() || storage.replicator.isShortOfCapacity()) {
        reclaimer.reclaimCapacity();
      }
    }
    storage.blocks.sendDeletions();
  }

  private @Nullable Phase createFirstPhase() {
    JobAssignment job = context.assignment;
    if (job.export() != null) {
      return new ExportPhase(context, storage, scheduler, job.export().result());
    }
    if (workers.getUpMachineCount() < ReplicaCounts.MIN_DURABLE_REPLICAS) {
      context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "workers on at least 2 machines; " + workers.getUpMachineCount() + " are up");
      return null;
    }

    Algorithm algorithm = algorithms.getAlgorithm(job.spec().type());
    if (algorithm.getVersion() < job.algorithmVersion()) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "The job is pinned to version %d of %s, but worker %s has version %d; upgrade that worker"
              .formatted(
                  job.algorithmVersion(),
                  algorithm.getType(),
                  context.environment.getHost().id(),
                  algorithm.getVersion()));
    }
    if (job.manifests().isEmpty()
        && !context.ensureVersionPinned(algorithm.getVersion(), () -> null)) {
      return null;
    }
    ComputePhase.Factory computeFactory =
        (loadStage, statistics, limits, plan) ->
            new ComputePhase(
                context,
                workers,
                storage,
                scheduler,
                lineage,
                commits,
                algorithm,
                loadStage,
                statistics,
                limits,
                plan);
    if (!job.manifests().isEmpty()) {
      return new RecoveryPhase(context, workers, storage, reloader, algorithm, computeFactory);
    }
    UploadOffer loadOffer = offer;
    Supplier<Phase> loadPhase =
        () ->
            new LoadPhase(
                context,
                workers,
                storage,
                scheduler,
                lineage,
                commits,
                reloader,
                algorithm,
                computeFactory,
                loadOffer);
    String output = job.spec().output();
    return output == null
        ? loadPhase.get()
        : new OutputCheckPhase(context, scheduler, output, loadPhase);
  }

  private boolean isUploadRequired() {
    return !getUploads().stream().allMatch(Upload::isComplete);
  }

  private List<Upload> getUploads() {
    return phase instanceof LoadPhase load ? load.getActiveUploads() : List.of();
  }

  /** Asks for the status of an attempt whose notification the host has dropped. */
  public void pollAttempt(long attemptId) {
    scheduler.pollAttempt(attemptId);
    context.requestAdvance();
  }

  /** Returns the reply to a request that carries this driver's lease. */
  public Message handleRequest(DriverMessage.Request request) {
    context.requestAdvance();
    return switch (request) {
      case DriverMessage.RequestQuota quotaRequest -> scheduler.requestQuota(quotaRequest);
      case DriverMessage.QuotaReplicated report -> {
        context.runAction(() -> storage.quotas.applyReport(report));
        yield new Message.Ack();
      }
      case DriverMessage.AttemptFinished finished -> {
        context.runAction(() -> scheduler.applyNotification(finished));
        yield new Message.Ack();
      }
      case DriverMessage.ListUploads listing ->
          new DriverMessage.PendingUploads(
              getUploads().stream()
                  .flatMap(upload -> upload.listMissingChunks(listing.fromClient()).stream())
                  .toList());
      case DriverMessage.UploadStored stored ->
          getUploads().stream()
                  .anyMatch(upload -> upload.completeChunk(stored.blockId(), stored.byteCount()))
              ? new Message.Ack()
              : new Message.Failure(
                  new Reason(
                      ErrorCode.INVALID_PARAMETER,
                      "The job expects no chunk %d of %d bytes; list the uploads again"
                          .formatted(stored.blockId(), stored.byteCount())));
    };
  }
}
