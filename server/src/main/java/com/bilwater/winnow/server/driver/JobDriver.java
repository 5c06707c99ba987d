package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.input.Upload;
import com.bilwater.winnow.server.driver.phase.CapacityReclaimer;
import com.bilwater.winnow.server.driver.phase.ExportMigrationPhase;
import com.bilwater.winnow.server.driver.phase.ExportPhase;
import com.bilwater.winnow.server.driver.phase.JobServices;
import com.bilwater.winnow.server.driver.phase.LoadPhase;
import com.bilwater.winnow.server.driver.phase.OutputCheckPhase;
import com.bilwater.winnow.server.driver.phase.Phase;
import com.bilwater.winnow.server.driver.phase.RecoveryPhase;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.policy.Timeouts;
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

  private static final long SHORTAGE_DELAY_MILLIS = 5_000;

  private static final long MAX_ADVANCE_DELAY_MILLIS = 100;

  /** Each core has another task queued then, and the driver's host needs its cores for its own. */
  private static final long LONG_LOAD_ADVANCE_DELAY_MILLIS = 25;

  /** Among fewer, all peers of the host may run a long merge, and so decline its late copies. */
  private static final int MIN_WORKERS_FOR_HOST_DEFERRAL = 64;

  private static final long MAX_TICK_MILLIS = 250;

  private final JobServices job;
  private final AlgorithmRegistry algorithms;
  private final CapacityReclaimer reclaimer;
  private @Nullable Phase phase;

  /** Outlives the {@link LoadPhase}, because rounds run ahead of the acceptance. */
  private DriverMessage.ListedSources listedSources = DriverMessage.ListedSources.NONE;

  private boolean uploadReported;
  private long nextTickMillis;
  private long lastEventMillis;

  private volatile boolean loadingOnLargeCluster;

  /** Whether a tick, and not an event, has requested the next pass. */
  private boolean ticking;

  /** Empty once the load phase owns it. */
  private UploadOffer offer;

  public JobDriver(
      JobAssignment assignment,
      AlgorithmRegistry algorithms,
      DriverEnvironment environment,
      DriverSettings settings) {
    this.algorithms = algorithms;
    offer = Objects.requireNonNullElse(assignment.upload(), UploadOffer.EMPTY);
    job =
        new JobServices(
            new DriverContext(assignment.withoutUpload(), environment, settings, this::advanceJob));
    reclaimer = new CapacityReclaimer(job);
  }

  /** Starts the job. Unless stated otherwise, all methods must be called on the driver's thread. */
  public void start() {
    job.context.runAction(this::runTick);
  }

  /**
   * Makes a pass after {@code delayMillis}, unless a tick is due by then. Its timer is the only one
   * that counts.
   */
  private void scheduleTick(long delayMillis) {
    long dueMillis = job.context.getTimeMillis() + delayMillis;
    if (dueMillis < nextTickMillis) {
      nextTickMillis = dueMillis;
      job.context.scheduleAction(
          delayMillis,
          () -> {
            if (nextTickMillis == dueMillis) {
              runTick();
            }
          });
    }
  }

  /**
   * A pass scans all workers, and the short timers of a job follow its events. So the ticks of a
   * job that waits slow down, to the heartbeat interval at which its view can change.
   */
  private long chooseTickMillis() {
    long maxMillis =
        Math.clamp(job.workers.getRing().size(), DriverContext.TICK_MILLIS, MAX_TICK_MILLIS);
    return Math.clamp(
        job.context.getTimeMillis() - lastEventMillis, DriverContext.TICK_MILLIS, maxMillis);
  }

  private void runTick() {
    job.context.timeline.recordHostDelay(nextTickMillis, job.context.getTimeMillis());
    job.context.updateWaitClock();
    if (job.context.getWaitSubject() != null
        && job.context.getWaitMillis() + job.context.getLeaderOutageMillis()
            > Timeouts.ISOLATED_DRIVER_MILLIS
        && job.workers.isMajorityUnreachable()) {
      job.context.stopDriver("losing contact with most healthy workers");
      return;
    }
    nextTickMillis = Long.MAX_VALUE;
    scheduleTick(chooseTickMillis());
    ticking = !job.context.isAdvanceScheduled();
    job.context.requestAdvance();
    reportProgress();
  }

  private void reportProgress() {
    uploadReported = isUploadRequired();
    Stage stage =
        phase == null ? new Stage("starting", Stage.Output.NONE) : phase.getCurrentStage();
    job.context.environment.reportProgress(
        new DriverProgress(
            job.context.lease,
            stage.name,
            stage.countFinishedTasks(),
            stage.tasks.size(),
            job.context.getWaitSubject() == null
                ? job.scheduler.findWaitSubject()
                : job.context.getWaitSubject(),
            uploadReported,
            job.storage.replicator.countUnderReplicatedBlocks(),
            job.context.getProgressCounters(),
            job.context.getInputBytes(),
            areReferencesKnown() ? job.storage.reporter.getReport() : null,
            findShortage(),
            phase == null ? 0 : phase.getMinHostTaskMemoryBytes(),
            job.context.isDiskWaitExpired() ? job.context.settings.waitTimeoutMillis() : 0));
  }

  private DriverProgress.@Nullable Shortage findShortage() {
    if (job.context.getWaitMillis() > job.context.settings.waitTimeoutMillis() * 3 / 4) {
      return DriverProgress.Shortage.PROLONGED;
    }
    return job.context.hasWaitedForLostBlock(SHORTAGE_DELAY_MILLIS)
        ? DriverProgress.Shortage.BLOCK
        : null;
  }

  /** Returns whether the block table has every block that earlier drivers have committed. */
  private boolean areReferencesKnown() {
    JobAssignment assignment = job.context.assignment;
    return (assignment.manifests().isEmpty() && assignment.export() == null)
        || job.storage.inventory.areReferencesKnown();
  }

  private void advanceJob() {
    job.context.timeline.recordHostDelay(nextTickMillis, job.context.getTimeMillis());
    if (!ticking) {
      lastEventMillis = job.context.getTimeMillis();
      scheduleTick(DriverContext.TICK_MILLIS);
    }
    ticking = false;
    job.workers.refreshWorkers();
    if (job.context.isEnding()) {
      return;
    }
    job.context.setAdvanceDelayMillis(
        Math.clamp(
            (job.workers.getRing().size()
                    + job.storage.blocks.getChangedBlocks().size()
                    + job.scheduler.countScannedTasks())
                / SCANNED_ENTRIES_PER_MILLI,
            job.scheduler.isLongLoadWaiting() ? LONG_LOAD_ADVANCE_DELAY_MILLIS : 0,
            MAX_ADVANCE_DELAY_MILLIS));
    Phase next = phase == null ? createFirstPhase() : phase;
    if (next == null) {
      return;
    }
    offer = UploadOffer.EMPTY;
    do {
      phase = next;
      next = phase.advancePhase();
      if (phase instanceof LoadPhase load) {
        listedSources = load.getSources();
      }
    } while (!next.equals(phase));
    recordStep(next);
    if (isUploadRequired() != uploadReported) {
      // The client waits for this change.
      reportProgress();
    }
    boolean replicaTargetsKnown = next.hasReplicaTargets();
    job.context.runAction(() -> sendRequests(replicaTargetsKnown));
    loadingOnLargeCluster =
        next instanceof LoadPhase && job.workers.getRing().size() >= MIN_WORKERS_FOR_HOST_DEFERRAL;
  }

  /**
   * Returns whether the host should neither send nor receive the copies that can wait. On a large
   * cluster they would delay the start of the first round by a second. May be called from any
   * thread. See journal/slow-machines.md.
   */
  public boolean defersHostCopies() {
    return loadingOnLargeCluster;
  }

  /**
   * Sends every request that the present state calls for. No replica is surplus unless {@code
   * replicaTargetsKnown}.
   */
  private void sendRequests(boolean replicaTargetsKnown) {
    job.commits.advanceCommits();
    // Uploaded chunks have a record count only once the job is accepted.
    job.stoppedWorkers.commitChangesIfDue(getUploads().isEmpty());
    job.storage.inventory.sendRequests();
    job.storage.grants.checkWriters();
    job.advanceMigration();
    job.reloader.checkReloads();
    job.scheduler.launchAttempts(reclaimer.getMaxLaunchStageIndex());
    job.storage.replicator.sendRequests();
    boolean shortOfCapacity =
        job.scheduler.pollDeferral() || job.storage.replicator.isShortOfCapacity();
    job.storage.shares.lowerUnusedShares(job.storage.placement.getCap(), shortOfCapacity);
    if (replicaTargetsKnown) {
      reclaimer.reclaimDiskSpace();
      if (shortOfCapacity) {
        reclaimer.reclaimCapacity();
      }
    }
    job.storage.blocks.sendDeletions();
  }

  private void recordStep(Phase current) {
    Activity activity = current.getActivity();
    job.context.timeline.enterStep(
        activity == Activity.REPLICATING
            ? "replicating and committing"
            : current.getCurrentStage().name,
        activity,
        job.context.getTimeMillis());
  }

  private @Nullable Phase createFirstPhase() {
    JobAssignment assignment = job.context.assignment;
    if (assignment.export() != null) {
      return new ExportMigrationPhase(
          job,
          assignment.export(),
          result -> new ExportPhase(job, result, algorithms.listExtraTableNames()));
    }
    if (job.workers.getUpMachineCount() < ReplicaCounts.MIN_DURABLE_REPLICAS) {
      job.context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "workers on at least 2 machines; " + job.workers.getUpMachineCount() + " are up");
      return null;
    }

    Algorithm algorithm = algorithms.getAlgorithm(assignment.spec().type());
    if (algorithm.getVersion() < assignment.algorithmVersion()) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "The job is pinned to version %d of %s, but worker %s has version %d; upgrade that worker"
              .formatted(
                  assignment.algorithmVersion(),
                  algorithm.getType(),
                  job.context.environment.getHost().id(),
                  algorithm.getVersion()));
    }
    if (assignment.manifests().isEmpty()
        && !job.context.ensureVersionPinned(algorithm.getVersion(), () -> null)) {
      return null;
    }
    if (!assignment.manifests().isEmpty()) {
      return new RecoveryPhase(job, algorithm);
    }
    UploadOffer loadOffer = offer;
    Supplier<Phase> loadPhase = () -> new LoadPhase(job, algorithm, loadOffer);
    return assignment.spec().output() == null
        ? loadPhase.get()
        : new OutputCheckPhase(job, algorithm, algorithms.listExtraTableNames(), loadPhase);
  }

  private boolean isUploadRequired() {
    return !getUploads().stream().allMatch(Upload::isComplete);
  }

  private List<Upload> getUploads() {
    return phase instanceof LoadPhase load ? load.getActiveUploads() : List.of();
  }

  /** Checks the worker at {@code address}, whose connection to the host has broken. */
  public void handleDisconnect(String address) {
    job.scheduler.recordDisconnect(address);
    job.storage.recordDisconnect(address);
    job.context.requestAdvance();
  }

  /** Applies a one-way message that carries this driver's lease. */
  public void handleReport(DriverMessage.Report report) {
    job.context.requestAdvance();
    job.context.runAction(
        () -> {
          switch (report) {
            case DriverMessage.StageReport stageReport -> job.scheduler.applyReport(stageReport);
            case ListingMessage.WorkerListing listing ->
                job.context
                    .listingConsumers
                    .getOrDefault(listing.queryId(), _ -> {})
                    .accept(listing);
          }
        });
  }

  /** Returns the reply to a request that carries this driver's lease. */
  public Message handleRequest(DriverMessage.Request request) {
    job.context.requestAdvance();
    return switch (request) {
      case DriverMessage.RequestGrant grantRequest -> job.scheduler.requestGrant(grantRequest);
      case DriverMessage.CopyReport report -> {
        job.context.runAction(() -> job.storage.grants.applyReport(report));
        yield new Message.Ack();
      }
      case DriverMessage.GetSources _ -> listedSources;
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
