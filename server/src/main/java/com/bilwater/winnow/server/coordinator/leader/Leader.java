package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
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
import com.bilwater.winnow.server.coordinator.fleet.WitnessQuorum;
import com.bilwater.winnow.server.coordinator.jobs.CrashCounter;
import com.bilwater.winnow.server.coordinator.jobs.DiskDeadlockResolver;
import com.bilwater.winnow.server.coordinator.jobs.DriverPlacement;
import com.bilwater.winnow.server.coordinator.jobs.DriverSupervisor;
import com.bilwater.winnow.server.coordinator.jobs.ExportCleaner;
import com.bilwater.winnow.server.coordinator.jobs.ExportLeaseQueue;
import com.bilwater.winnow.server.coordinator.jobs.InputMonitor;
import com.bilwater.winnow.server.coordinator.jobs.JobExpiry;
import com.bilwater.winnow.server.coordinator.jobs.JobSubmitter;
import com.bilwater.winnow.server.coordinator.progress.JobReporter;
import com.bilwater.winnow.server.coordinator.repair.RepairSupervisor;
import com.bilwater.winnow.server.coordinator.repair.ReplicaAudit;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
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
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final JobSubmitter submitter;
  private final FailureDetector detector;
  private final DriverSupervisor supervisor;
  private final RepairSupervisor repairs;
  private final JobExpiry expiry;
  private final CrashCounter crashes;
  private final DiskDeadlockResolver diskDeadlocks;
  private final InputMonitor inputs;
  private final ExportCleaner exportCleaner;
  private final WorkerRequestHandler requestHandler;
  private final JobReporter reporter;
  private final FleetView fleet;
  private final WitnessQuorum witnesses;
  private final RestartTracker restart;

  public Leader(
      Catalog catalog,
      LeaderSettings settings,
      AlgorithmRegistry algorithms,
      LeaderEnvironment environment) {
    this.catalog = catalog;
    this.settings = settings;
    this.environment = environment;
    appender = new RecordAppender(catalog, environment);
    CatalogBudget budget = new CatalogBudget(catalog, appender, settings.maxCatalogBytes());
    detector =
        new FailureDetector(
            catalog.getWorkers(),
            environment,
            appender,
            () -> catalog.getSettings().workerTimeoutMillis());
    DriverPlacement placement = new DriverPlacement(catalog, detector);
    DiskQueue diskQueue = new DiskQueue(catalog, appender, detector);
    supervisor =
        new DriverSupervisor(catalog, environment, appender, detector, placement, diskQueue);
    submitter = new JobSubmitter(catalog, algorithms, budget, placement, supervisor);
    repairs = new RepairSupervisor(catalog, environment, appender, supervisor, detector);
    expiry = new JobExpiry(catalog, appender, supervisor, detector);
    diskDeadlocks = new DiskDeadlockResolver(catalog, appender, supervisor);
    crashes = new CrashCounter(catalog, appender);
    inputs = new InputMonitor(catalog, environment, appender);
    exportCleaner = new ExportCleaner(catalog, environment, appender);
    restart = new RestartTracker(environment::getTimeMillis);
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
            new IdentityGuard(catalog.getWorkers(), environment, detector),
            restart);
    reporter = new JobReporter(catalog, supervisor, inputs);
    fleet = new FleetView(catalog, detector, supervisor, repairs);
    witnesses = new WitnessQuorum(catalog, environment, appender, detector);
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
      diskDeadlocks.checkJobs(restart.getAgeMillis());
    }
  }

  /** Performs the part of {@link #runChecks} that changes no job and deletes no block. */
  public void checkWorkers() {
    initializeCluster();
    detector.checkWorkers(supervisor::isDriverHost);
    detector.checkHealth(supervisor.getActiveJobCount() > 0);
  }

  /** Records how many listed workers have yet to register after a restart of the cluster. */
  public void recordMissingWorkers(int missingCount, boolean quorumReached) {
    restart.recordMissingWorkers(missingCount, quorumReached);
  }

  /** Records the workers' addresses to which this coordinator's connection has broken. */
  public void recordDisconnects(Set<String> addresses) {
    detector.recordDisconnects(addresses);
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

  /** See {@link JobSubmitter#submitJob}. */
  public void submitJob(SubmitRequest request, Consumer<@Nullable Reason> onApplied) {
    submitter.submitJob(request, onApplied);
  }

  /** See {@link JobSubmitter#submitBatch}. */
  public void submitBatch(
      BatchRun run,
      List<SubmitRequest> requests,
      BiConsumer<Integer, Reason> onOmitted,
      Consumer<@Nullable Reason> onApplied) {
    submitter.submitBatch(run, requests, onOmitted, onApplied);
  }

  /** Logs the start of a run whose jobs are all submitted separately. */
  public void startBatch(BatchRun run, Consumer<@Nullable Reason> onApplied) {
    submitBatch(run, List.of(), (_, _) -> {}, onApplied);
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

  public WitnessQuorum getWitnesses() {
    return witnesses;
  }

  public ReplicaAudit getAudit() {
    return repairs.getAudit();
  }
}
