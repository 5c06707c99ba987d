package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.BatchStatus;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.admission.CatalogBudget;
import com.bilwater.winnow.server.coordinator.admission.DiskQueue;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.fleet.FailureDetector;
import com.bilwater.winnow.server.coordinator.fleet.IdentityGuard;
import com.bilwater.winnow.server.coordinator.jobs.CrashCounter;
import com.bilwater.winnow.server.coordinator.jobs.DriverPlacement;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.jobs.ExportCleaner;
import com.bilwater.winnow.server.coordinator.jobs.ExportLeaseQueue;
import com.bilwater.winnow.server.coordinator.jobs.InputMonitor;
import com.bilwater.winnow.server.coordinator.jobs.JobExpiry;
import com.bilwater.winnow.server.coordinator.jobs.SubmissionChecks;
import com.bilwater.winnow.server.coordinator.progress.JobReporter;
import com.bilwater.winnow.server.coordinator.repair.RepairSupervisor;
import com.bilwater.winnow.server.coordinator.repair.ReplicaAudit;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The decisions of the leading coordinator during one term. It reads the {@link Catalog}, changes
 * it only by appending records, and is discarded when the term ends.
 *
 * <p>It is single-threaded and reaches clocks, log and network only through its {@link
 * LeaderEnvironment}, so a seeded simulation can run it. The caller confirms leadership before a
 * read that must be linearizable.
 */
public final class Leader {
  /** How often {@link #runChecks} must be called. */
  public static final long CHECK_INTERVAL_MILLIS = 50;

  private final Catalog catalog;
  private final LeaderSettings settings;
  private final AlgorithmRegistry algorithms;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final CatalogBudget budget;
  private final FailureDetector detector;
  private final DriverPlacement placement;
  private final DriverSupervisor supervisor;
  private final RepairSupervisor repairs;
  private final JobExpiry expiry;
  private final CrashCounter crashes;
  private final InputMonitor inputs;
  private final ExportCleaner exportCleaner;
  private final WorkerRequestHandler requestHandler;
  private final JobReporter reporter;
  private final FleetView fleet;

  public Leader(
      Catalog catalog,
      LeaderSettings settings,
      AlgorithmRegistry algorithms,
      LeaderEnvironment environment) {
    this.catalog = catalog;
    this.settings = settings;
    this.algorithms = algorithms;
    this.environment = environment;
    appender = new RecordAppender(catalog, environment);
    budget = new CatalogBudget(catalog, appender, settings.maxCatalogBytes());
    detector =
        new FailureDetector(
            catalog.getWorkers(),
            environment,
            appender,
            () -> catalog.getSettings().workerTimeoutMillis());
    placement = new DriverPlacement(catalog, detector);
    DiskQueue diskQueue = new DiskQueue(catalog, appender, detector);
    supervisor =
        new DriverSupervisor(catalog, environment, appender, detector, placement, diskQueue);
    repairs = new RepairSupervisor(catalog, environment, appender, supervisor, detector);
    expiry = new JobExpiry(catalog, appender, supervisor);
    crashes = new CrashCounter(catalog, appender);
    inputs = new InputMonitor(catalog, environment, appender);
    exportCleaner = new ExportCleaner(catalog, environment, appender);
    requestHandler =
        new WorkerRequestHandler(
            catalog,
            settings,
            appender,
            budget,
            detector,
            supervisor,
            repairs,
            diskQueue,
            new ExportLeaseQueue(catalog, appender, supervisor, exportCleaner),
            new IdentityGuard(catalog.getWorkers(), environment, detector));
    reporter = new JobReporter(catalog, supervisor, inputs);
    fleet = new FleetView(catalog, detector, supervisor, repairs);
  }

  /** Performs the periodic work, in O(workers + jobs) time plus as much for each new driver. */
  public void runChecks() {
    checkWorkers();
    inputs.checkInputs();
    crashes.checkJobs();
    exportCleaner.checkJobs();
    supervisor.checkDrivers();
    repairs.checkResults(supervisor.getActiveJobCount() > 0);
    if (catalog.isInitialized()) {
      expiry.checkJobs();
    }
  }

  /** Performs the part of {@link #runChecks} that changes no job and deletes no block. */
  public void checkWorkers() {
    initializeCluster();
    detector.checkWorkers(supervisor::isDriverHost);
    detector.checkHealth(supervisor.getActiveJobCount() > 0);
  }

  private void initializeCluster() {
    if (!catalog.isInitialized()) {
      appender.proposeRecord(
          new CatalogRecord.InitializeCluster(
              settings.initialSettings().maxInputFraction(), settings.initialSettings()));
    }
  }

  /**
   * Handles a worker's request. {@code onReply} runs at most once, possibly before this returns.
   */
  public void handleRequest(Message request, Consumer<Message> onReply) {
    if (request instanceof CatalogMessage.ReportCrash report) {
      crashes.recordCrash(report);
      onReply.accept(new Message.Ack());
      return;
    }
    try {
      requestHandler.handleRequest(request, onReply);
    } catch (WinnowException rejection) {
      onReply.accept(new Message.Failure(rejection.getReason()));
    }
  }

  /**
   * Logs a job, which is REFUSED at once if its parameters are invalid, and starts its driver. If
   * {@code onApplied} receives null, {@link Catalog#findJobByRequestId} returns the job.
   *
   * @throws WinnowException if the request exceeds a limit or the cluster is not ready
   */
  public void submitJob(SubmitRequest submission, Consumer<@Nullable Reason> onApplied) {
    SubmitRequest request = catalog.getConsumedMarkers().removeConsumedFiles(submission);
    if (!catalog.isInitialized()) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE, "The cluster is initializing; retry");
    }
    SubmissionChecks.requireStorable(request, catalog);
    budget.requireRoom(request);
    int algorithmVersion;
    try {
      Algorithm algorithm = algorithms.getAlgorithm(request.job().type());
      SubmissionChecks.validateSpec(request.job(), algorithm, catalog.getMaxInputFraction());
      SubmissionChecks.validateDeclarations(request.job(), catalog.getSettings());
      algorithmVersion = algorithm.getVersion();
    } catch (WinnowException refusal) {
      budget.appendSubmission(
          new CatalogRecord.SubmitJob(request, 0, refusal.getReason(), null), onApplied);
      return;
    }
    boolean othersQueued =
        catalog.getJobs().stream()
            .anyMatch(
                job ->
                    !job.isFinished() && !job.isWaitingForInput() && job.driver().host() == null);
    DriverPlacement.Slot slot =
        othersQueued || request.job().waitForInputSeconds() != null
            ? null
            : placement.reserveSlot(DriverPlacement.measureOffer(request.upload()));
    budget.appendSubmission(
        new CatalogRecord.SubmitJob(
            request, algorithmVersion, null, slot == null ? null : slot.host()),
        rejection -> {
          placement.releaseSlot(slot);
          JobEntry job = catalog.findJobByRequestId(request.requestId());
          if (job != null) {
            supervisor.startDriver(job.id());
          }
          onApplied.accept(rejection);
        });
  }

  /**
   * Logs the start of a batch's run.
   *
   * @throws WinnowException if {@code run} exceeds a limit
   */
  public void startBatch(BatchRun run, Consumer<@Nullable Reason> onApplied) {
    SubmissionChecks.requireStorable(run);
    budget.appendBatchStart(run, onApplied);
  }

  /** Appends a record that needs no decision of the leader, such as a client's EndJob. */
  public void appendRecord(CatalogRecord record, Consumer<@Nullable Reason> onApplied) {
    appender.appendRecord(record, onApplied);
  }

  public JobStatus getJobStatus(JobEntry job) {
    return reporter.createStatus(job, environment.getWallClockMillis());
  }

  public List<BatchStatus> listBatches() {
    return reporter.listBatches(environment.getWallClockMillis());
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public FleetView getFleet() {
    return fleet;
  }

  public ReplicaAudit getAudit() {
    return repairs.getAudit();
  }
}
