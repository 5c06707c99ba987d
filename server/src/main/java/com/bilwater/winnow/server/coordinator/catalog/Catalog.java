package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated state of a cluster: its jobs, batches and workers. It changes only in {@link
 * #applyRecord}, which reads no clock, so replaying the log reproduces it. Not thread-safe.
 */
public final class Catalog {
  /**
   * The state that belongs to no job or worker.
   *
   * @param reserved ignored; it keeps the component order of format version 1
   */
  record Header(
      double maxInputFraction,
      long lastJobId,
      long reserved,
      long clusterMillis,
      int workerCount,
      int jobCount,
      @Nullable ReplicatedSettings settings,
      @Nullable CatalogLineage lineage,
      @Nullable CatalogHistory history,
      boolean workersUnconfirmed,
      @Nullable CatalogVersions versions,
      int batchCount,
      @Nullable Long workerOutageStartMillis,
      long settingsVersion,
      @Nullable FragmentBuffer fragments,
      List<ConsumedMarkerTable.Entry> consumedMarkers,
      List<ExportLease> exportLeases,
      Map<String, List<DiskChange>> partLossesByWorkerId,
      long markerHorizonMillis,
      WitnessGroups.@Nullable Transition witnessTransition,
      List<String> stoppedWorkerIds,
      List<List<String>> survivorGroups) {}

  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private final WorkerTable workers = new WorkerTable();
  private final PartLossTable partLosses = new PartLossTable(workers);
  private final SurvivorTable survivors = new SurvivorTable(workers);
  private final BatchTable batches = new BatchTable();
  private final ConsumedMarkerTable consumedMarkers = new ConsumedMarkerTable();
  private final ExportLeaseTable exportLeases = new ExportLeaseTable();
  private final JobTable jobs = new JobTable(batches, partLosses);
  private double maxInputFraction;
  private @Nullable ReplicatedSettings settings;
  private @Nullable CatalogLineage lineage;
  private CatalogHistory history = CatalogHistory.LEGACY;
  private CatalogVersions versions = CatalogVersions.NONE;
  private WitnessGroups.Transition witnessTransition = WitnessGroups.Transition.INITIAL;

  /**
   * Whether a recovery may have forgotten workers, so that no listing of their parts is complete.
   */
  private boolean workersUnconfirmed;

  private FragmentBuffer fragments = FragmentBuffer.EMPTY;
  private long lastJobId;
  private long settingsVersion;
  private long clusterMillis;
  private @Nullable Long workerOutageStartMillis;

  /**
   * Applies a committed record. Returns null, or why the record was rejected and changed nothing.
   */
  public @Nullable Reason applyRecord(CatalogRecord record, LogTime time) {
    clusterMillis = Math.max(clusterMillis, time.clusterMillis());
    try {
      dispatchRecord(record, time);
      versions = record instanceof CatalogRecord.Fragment ? versions : versions.countRecord(record);
      return null;
    } catch (WinnowException rejection) {
      return rejection.getReason();
    }
  }

  private void dispatchRecord(CatalogRecord record, LogTime time) {
    switch (record) {
      case CatalogRecord.InitializeCluster initialization -> initializeSettings(initialization);
      case CatalogRecord.ConfigureCluster change -> configureCluster(change);
      case CatalogRecord.ResumeCatalog resumption -> resumeCatalog(resumption, time);
      case CatalogRecord.ConfirmWorkers(boolean ambiguityRejected) -> {
        if (ambiguityRejected && workersUnconfirmed) {
          workers.requireNoDiskChanges();
        }
        workersUnconfirmed = false;
        workers.getEntries().forEach(worker -> partLosses.retainLoss(worker, time));
        workers.clearDiskChanges();
      }
      case CatalogRecord.AdvanceClock _ -> {}
      case CatalogRecord.Fragment fragment -> addFragment(fragment, time);
      case CatalogRecord.RecordWorkerOutage outage ->
          workerOutageStartMillis = outage.startMillis();
      case CatalogRecord.AddWorkers(var registrations) -> addWorkers(registrations, time);
      case CatalogRecord.AdvanceWitnessGroups advance -> advanceWitnessGroups(advance);
      case CatalogRecord.RecordWorkerShutdown(WorkerProcess process) ->
          survivors.recordShutdown(process);
      case CatalogRecord.MarkWorkerDown(WorkerProcess process) -> {
        if (workers.markDown(process)) {
          requestRepairs(List.of(process.workerId()), false);
        }
      }
      case CatalogRecord.SetWorkerMode(List<String> workerIds, WorkerEntry.Mode mode) -> {
        workerIds.forEach(
            workerId -> workers.setMode(workerId, mode, lastJobId, time.clusterMillis()));
        requestRepairs(workerIds, mode == WorkerEntry.Mode.ACTIVE);
      }
      case CatalogRecord.SubmitJob submit -> submitJob(submit, time);
      case CatalogRecord.SubmitBatch batch -> submitBatch(batch, time);
      case CatalogRecord.ReleaseJob(long jobId, String observer) ->
          updateJob(
              jobId,
              job -> JobTransitions.releaseJob(job, job.execution().upload(), observer, time));
      case CatalogRecord.ShareSideInput(long jobId, long changeTimeSum) ->
          updateJob(jobId, job -> InputTransitions.shareSideInput(job, changeTimeSum, time));
      case CatalogRecord.AssignDriver assign ->
          updateJob(assign.lease().jobId(), job -> JobTransitions.assignDriver(job, assign, time));
      case CatalogRecord.ApplyDriverRequest(CatalogMessage.ConsumeMarkers consumption) ->
          consumedMarkers.addMarkers(
              getJob(consumption.lease().jobId()), consumption.markers(), lastJobId, time);
      case CatalogRecord.ApplyDriverRequest(var request) -> {
        long jobId = request.lease().jobId();
        if (jobs.findJob(jobId) == null) {
          throw new WinnowException(ErrorCode.STALE_EPOCH, "Job " + jobId + " was deleted");
        }
        boolean loading = getJob(jobId).getState() == JobState.LOADING;
        updateJob(
            jobId,
            job ->
                InputTransitions.retainSideOffer(
                    job, JobTransitions.applyDriverRequest(job, request, time)));
        if (loading) {
          consumedMarkers.applyRequest(getJob(jobId), request);
        }
        exportLeases.applyRequest(getJob(jobId), request);
        if (request instanceof CatalogMessage.RecordListing listing) {
          updateJob(
              jobId, job -> InputTransitions.reportRemovedWorkers(job, listing, workers, time));
        }
      }
      case CatalogRecord.MarkJobRunning(long jobId) ->
          updateJob(jobId, JobTransitions::markRunning);
      case CatalogRecord.EndJob(long jobId, Reason reason) ->
          updateJob(jobId, job -> JobTransitions.interruptJob(job, reason, time));
      case CatalogRecord.EndReplacement(long jobId, Reason reason) ->
          updateJob(
              jobId,
              job -> job.isPendingReplacement() ? JobTransitions.endJob(job, reason, time) : job);
      case CatalogRecord.RequestRepair(List<Long> jobIds) ->
          jobIds.forEach(jobId -> updateJob(jobId, job -> job.withRepairRequested(true)));
      case CatalogRecord.StartRepair(JobLease lease) ->
          updateJob(lease.jobId(), job -> JobTransitions.startRepair(job, lease));
      case CatalogRecord.FinishRepair finish ->
          updateJob(finish.lease().jobId(), job -> JobTransitions.finishRepair(job, finish, time));
      case CatalogRecord.RetainUploads(long jobId) ->
          updateJob(jobId, JobTransitions::retainUploads);
      case CatalogRecord.ReleaseExportLease(String exportId) -> exportLeases.releaseLease(exportId);
      case CatalogRecord.FinishExportCleanup(long jobId) ->
          updateJob(jobId, JobTransitions::finishExportCleanup);
      case CatalogRecord.AnnounceHealthChange(String message) ->
          jobs.replaceJobs(
              job -> job.isFinished() ? job : job.withEvent(time, "HEALTH_CHANGED", message));
      case CatalogRecord.DetachJob(long jobId) -> jobs.detachJob(jobId, time);
      case CatalogRecord.DeleteJobs(List<Long> jobIds, boolean batchesUpdated) ->
          jobIds.forEach(jobId -> jobs.deleteJob(jobId, batchesUpdated, time));
      case CatalogRecord.StartBatch(var run) ->
          batches.startRun(run, listBatchJobs(run.batchId()), time);
      case CatalogRecord.CancelBatch(String batchId, long cancellationId) ->
          cancelBatch(batchId, cancellationId, time);
      case CatalogRecord.DeleteBatches(var timesByBatchId) -> batches.deleteEntries(timesByBatchId);
    }
  }

  private void configureCluster(CatalogRecord.ConfigureCluster change) {
    ReplicatedSettings newSettings = change.overrides().applyTo(getSettings());
    if (change.expectedVersion() != null && change.expectedVersion() != settingsVersion) {
      if (newSettings.equals(settings)) {
        return;
      }
      throw new WinnowException(
          ErrorCode.STALE_EPOCH,
          "expected_version is %d, but the settings were changed since; check them, and repeat the change"
              .formatted(change.expectedVersion()));
    }
    // Releases before 4.0.0 kept no version in snapshots, so their records must not count.
    settingsVersion += change.expectedVersion() == null ? 0 : 1;
    settings = newSettings;
    maxInputFraction = settings.maxInputFraction();
    LOG.info("The cluster's settings are now {}", settings.formatOptions());
  }

  private void addFragment(CatalogRecord.Fragment fragment, LogTime time) {
    fragments = fragments.addFragment(fragment);
    if (fragment.last()) {
      CatalogRecord record = fragments.decodeRecord();
      fragments = FragmentBuffer.EMPTY;
      dispatchRecord(record, time);
      versions = versions.countRecord(record);
    }
  }

  private void initializeSettings(CatalogRecord.InitializeCluster initialization) {
    if (maxInputFraction == 0) {
      maxInputFraction = initialization.maxInputFraction();
    }
    if (settings == null && initialization.settings() != null) {
      settings =
          new SettingsOverrides(maxInputFraction, null, null, null)
              .applyTo(initialization.settings());
    }
  }

  private void resumeCatalog(CatalogRecord.ResumeCatalog resumption, LogTime time) {
    long originMillis = lineage == null ? time.wallMillis() - lastJobId : lineage.originMillis();
    CatalogHistory.Update update = resumption.history();
    workersUnconfirmed |=
        update != null && resumption.cause() == CatalogRecord.ResumeCatalog.Cause.RECOVERY;
    if (update != null && lineage == null && lastJobId > 0) {
      originMillis = CatalogLineage.UNKNOWN_ORIGIN_MILLIS;
    }
    long firstSkippedId = lastJobId + 1;
    long submissionCount = countSubmissions();
    if (resumption.cause() == CatalogRecord.ResumeCatalog.Cause.RECOVERY) {
      originMillis = 0;
      consumedMarkers.advanceHorizon(time.wallMillis());
      if (resumption.requestHistoriesUpdated()) {
        jobs.recordRecovery();
      }
      var reason =
          new Reason(
              ErrorCode.CATALOG_RECOVERED,
              "The catalog was recovered from a state in which this job was unfinished; submit it"
                  + " again");
      for (long jobId : jobs.getJobs().stream().map(JobEntry::id).toList()) {
        if (resumption.history() != null) {
          updateJob(jobId, JobTransitions::retainUploads);
        }
        updateJob(jobId, job -> JobTransitions.endJob(job, reason, time));
      }
    }
    if (resumption.cause() != CatalogRecord.ResumeCatalog.Cause.MINORITY_RESTART) {
      lastJobId =
          Math.max(
              lastJobId, Math.max(resumption.highestJobId(), time.wallMillis() - originMillis));
    }
    lineage =
        new CatalogLineage(resumption.processIds(), originMillis, lastJobId - submissionCount);
    if (update != null
        && resumption.cause() != CatalogRecord.ResumeCatalog.Cause.MINORITY_RESTART) {
      boolean lossAccepted = resumption.cause() == CatalogRecord.ResumeCatalog.Cause.RECOVERY;
      var skipped = new CatalogHistory.IdRange(firstSkippedId, lastJobId);
      setHistory(history.applyUpdate(update, lossAccepted, skipped, time));
      survivors.addGroups(witnessTransition.current());
      versions =
          versions.skipVersions(
              Math.max(history.getMinVersion(), update.highestVersion() + 1), lossAccepted);
    }
  }

  private void setHistory(CatalogHistory newHistory) {
    history = newHistory;
    workers.setMinVersion(history.getMinVersion());
  }

  /** Returns whether an absent job was deleted, or an operator has accepted its loss. */
  private boolean isDeleted(long absentJobId) {
    return absentJobId <= lastJobId && !history.isSkipped(absentJobId);
  }

  private void addWorkers(List<MembershipMessage.RegisterWorker> registrations, LogTime time) {
    List<String> addedIds = new ArrayList<>();
    for (MembershipMessage.RegisterWorker registration : registrations) {
      WorkerEntry previous = workers.findWorker(registration.worker().id());
      if (previous != null && previous.mode() == WorkerEntry.Mode.REMOVED) {
        partLosses.retainRemoval(previous, registration.directoryId(), time);
      }
      if (workers.addWorker(registration, time)) {
        if (previous == null || previous.mode() == WorkerEntry.Mode.REMOVED) {
          // A catalog that lacks this worker would omit its parts from a job's input.
          versions = versions.countChange();
          // A catalog from after the removal does not wait for this id, so it needs a transition.
          witnessTransition = witnessTransition.withoutWorker(registration.worker().id());
        }
        survivors.recordRegistration(registration.worker().id());
        addedIds.add(registration.worker().id());
      }
    }
    if (!addedIds.isEmpty()) {
      requestRepairs(addedIds, true);
    }
  }

  private void advanceWitnessGroups(CatalogRecord.AdvanceWitnessGroups advance) {
    long version = witnessTransition.version();
    if (advance.transitionVersion() != version) {
      return;
    }
    survivors.clearGroups();
    WitnessGroups current = witnessTransition.current();
    WitnessGroups previous =
        current.hasSameWorkers(advance.groups()) ? WitnessGroups.NONE : current;
    // The first groups get no version, which would bind the directories of an upgraded cluster.
    if (!previous.equals(WitnessGroups.NONE)) {
      versions = versions.countChange();
      version = versions.lastVersion();
    }
    witnessTransition = new WitnessGroups.Transition(previous, advance.groups(), version);
  }

  /** Returns whether {@code request} repeats a submission, and stores no larger offer. */
  public boolean isPlainRepetition(SubmitRequest request) {
    JobEntry job = findRepeatedJob(request);
    return job != null
        && getOfferBytes(
                InputTransitions.applyOffer(job, request.upload(), job.submission().time()))
            <= getOfferBytes(job);
  }

  private static long getOfferBytes(JobEntry job) {
    UploadOffer offer = job.execution().upload();
    return offer == null ? 0 : offer.getListingBytes();
  }

  private void submitBatch(CatalogRecord.SubmitBatch batch, LogTime time) {
    if (batch.run() != null) {
      batches.startRun(batch.run(), listBatchJobs(batch.run().batchId()), time);
    }
    for (CatalogRecord.SubmitJob submit : batch.submissions()) {
      if (findRejection(submit.request()) == null) {
        submitJob(submit, time);
      }
    }
  }

  /** Returns why {@code request} can neither create a job nor attach to one, or null. */
  public @Nullable Reason findRejection(SubmitRequest request) {
    JobEntry existing = findRepeatedJob(request);
    if (existing == null) {
      Reason cancellation = batches.findCancellation(request);
      JobEntry replaced = findJobByRequestId(request.requestId());
      return cancellation != null || replaced == null
          ? cancellation
          : ReplacementChecks.checkSubmission(replaced, request);
    }
    return existing.hasOptions(request.job())
        ? null
        : new Reason(
            ErrorCode.REQUEST_ID_CONFLICT,
            "Request id '%s' belongs to job %d, which has other parameters; use a new request id"
                .formatted(request.requestId(), existing.id()));
  }

  private void submitJob(CatalogRecord.SubmitJob submit, LogTime time) {
    Reason rejection = findRejection(submit.request());
    if (rejection != null) {
      throw new WinnowException(rejection);
    }
    JobEntry existing = findRepeatedJob(submit.request());
    if (existing == null) {
      createJob(submit, time);
    } else {
      updateJob(
          existing.id(),
          job ->
              submit.offerChecked()
                  ? InputTransitions.applyOffer(job, submit.request().upload(), time)
                  : JobTransitions.applyOffer(job, submit.request().upload(), time));
    }
  }

  private void createJob(CatalogRecord.SubmitJob submit, LogTime time) {
    SubmitRequest request = submit.request();
    JobEntry job = JobTransitions.createJob(++lastJobId, submit, maxInputFraction, time);
    jobs.addJob(job, request, time);
    Reason refusal = InputTransitions.findRefusal(request, workersUnconfirmed);
    updateJob(
        job.id(),
        created -> refusal == null ? created : JobTransitions.endJob(created, refusal, time));
  }

  private void updateJob(long jobId, UnaryOperator<JobEntry> transition) {
    jobs.updateJob(jobId, transition);
  }

  private void cancelBatch(String batchId, long cancellationId, LogTime time) {
    if (!batches.cancelRuns(batchId, cancellationId, time)) {
      return;
    }
    Reason reason = new Reason(ErrorCode.CANCELLED, "A client cancelled the job's batch");
    for (JobEntry member : listBatchJobs(batchId)) {
      updateJob(member.id(), job -> JobTransitions.interruptJob(job, reason, time));
    }
  }

  private List<JobEntry> listBatchJobs(String batchId) {
    return jobs.getJobs().stream()
        .filter(job -> batchId.equals(job.submission().findBatchId()))
        .toList();
  }

  public boolean hasBatch(String batchId) {
    return batches.findEntry(batchId) != null || !listBatchJobs(batchId).isEmpty();
  }

  public ConsumedMarkerTable getConsumedMarkers() {
    return consumedMarkers;
  }

  public PartLossTable getPartLosses() {
    return partLosses;
  }

  public ExportLeaseTable getExportLeases() {
    return exportLeases;
  }

  public BatchTable getBatches() {
    return batches;
  }

  /**
   * Flags the results that a change of {@code workerIds} may affect. That includes every job with a
   * driver, which may be about to publish too few replicas, or ones that no longer exist. Rounds
   * run ahead of acceptance, so even a loading job may be that far.
   */
  private void requestRepairs(List<String> workerIds, boolean capacityAdded) {
    jobs.replaceJobs(
        job -> {
          StoredResult result = job.getResult();
          boolean affected =
              job.driver().host() != null
                  || (result != null
                      && (workerIds.stream().anyMatch(result::isHeldBy)
                          || (capacityAdded
                              && (result.minReplicaCount() < StoredResult.TARGET_REPLICA_COUNT
                                  || job.getLoss() != null))));
          return affected && !job.driver().repairRequested() ? job.withRepairRequested(true) : job;
        });
  }

  private static boolean isRetired(JobEntry job) {
    return job.isFinished() && job.driver().host() == null;
  }

  /**
   * Returns what a worker may delete of a job, or null if it has nothing more to delete. The answer
   * is safe on a deposed leader too: a finished job stays finished, and repair never changes the
   * ids of a result's blocks.
   */
  public MembershipMessage.@Nullable RetiredJob findRetirement(MembershipMessage.HeldJob heldJob) {
    long jobId = heldJob.jobId();
    JobEntry job = jobs.findJob(jobId);
    if (job == null) {
      return isDeleted(jobId)
          ? new MembershipMessage.RetiredJob(jobId, Integer.MAX_VALUE, BlockIdSet.EMPTY)
          : null;
    }
    if (!isRetired(job) || job.driver().epoch() <= heldJob.collectedEpoch()) {
      return null;
    }
    StoredResult result = job.getResult();
    return new MembershipMessage.RetiredJob(
        jobId, job.driver().epoch(), result == null ? BlockIdSet.EMPTY : result.blockIds());
  }

  /**
   * Returns whether {@code lease} is known to have ended. A lease from a later log entry has not.
   */
  public boolean isRevoked(JobLease lease) {
    JobEntry job = jobs.findJob(lease.jobId());
    if (job == null) {
      return lease.jobId() <= lastJobId;
    }
    return lease.epoch() < job.driver().epoch()
        || (lease.epoch() == job.driver().epoch() && job.driver().host() == null);
  }

  public @Nullable JobEntry findJob(long jobId) {
    return jobs.findJob(jobId);
  }

  /** Returns a job, or throws {@code JOB_NOT_FOUND}. */
  public JobEntry getJob(long jobId) {
    JobEntry job = jobs.findJob(jobId);
    if (job == null) {
      throw new WinnowException(
          ErrorCode.JOB_NOT_FOUND,
          "Job "
              + jobId
              + (jobId > 0 && jobId <= lastJobId
                  ? " was deleted, or its retention period ended"
                      + (countSubmissions() < lastJobId ? ", or it never existed" : "")
                  : " does not exist"));
    }
    return job;
  }

  /** Returns a job's published result, or throws the reason why there is none. */
  public StoredResult getResult(long jobId) {
    JobEntry job = getJob(jobId);
    StoredResult result = job.getPublishedResult();
    if (result == null) {
      Reason reason = job.getReason();
      String prefix = "Job %d is %s and has no result".formatted(jobId, job.getState());
      throw reason == null
          ? new WinnowException(ErrorCode.JOB_NOT_FINISHED, prefix + " yet")
          : new WinnowException(reason.code(), prefix + ": " + reason.message());
    }
    return result;
  }

  /**
   * Throws the job's {@code RESULT_LOST} if a block of the table has no checksum or live holder.
   */
  public void requireTableAvailable(long jobId, @Nullable String tableName) {
    Reason loss = getJob(jobId).getLoss();
    if (loss == null) {
      return;
    }
    ResultManifest manifest = getResult(jobId).decodeManifest();
    if (manifest.streamBlocks(manifest.getTable(tableName)).anyMatch(this::isUnavailable)) {
      throw new WinnowException(loss);
    }
  }

  private boolean isUnavailable(ResultManifest.Replicas replicas) {
    return !replicas.block().hasChecksum()
        || replicas.workerIds().stream()
            .map(workers::findWorker)
            .allMatch(worker -> worker == null || worker.down());
  }

  public @Nullable JobEntry findJobByRequestId(String requestId) {
    return jobs.findJobByRequestId(requestId);
  }

  /** Returns the job that {@code request} repeats, or null if it would create one. */
  public @Nullable JobEntry findRepeatedJob(SubmitRequest request) {
    return jobs.findRepeatedJob(request);
  }

  /** Returns the {@link #findRepeatedJob} if it has the options of {@code request}. */
  public Optional<JobEntry> findSubmittedJob(SubmitRequest request) {
    return Optional.ofNullable(findRepeatedJob(request))
        .filter(job -> job.hasOptions(request.job()));
  }

  /** Returns a view of the jobs in submission order. */
  public Collection<JobEntry> getJobs() {
    return jobs.getJobs();
  }

  public WorkerTable getWorkers() {
    return workers;
  }

  public boolean isInitialized() {
    return settings != null;
  }

  /** Returns the settings. Until {@link #isInitialized}, they are defaults that nobody chose. */
  public ReplicatedSettings getSettings() {
    return Objects.requireNonNullElse(settings, ReplicatedSettings.DEFAULT);
  }

  /** Returns a number that each change of the settings increases. */
  public long getSettingsVersion() {
    return settingsVersion;
  }

  /** Returns null until the first {@link CatalogRecord.ResumeCatalog}. */
  public @Nullable CatalogLineage getLineage() {
    return lineage;
  }

  public CatalogHistory getHistory() {
    return history;
  }

  /** Returns {@link MembershipMessage.HeartbeatReply#upgradeId}. */
  public long getUpgradeId() {
    return history.catalogId() == 0 ? versions.firstVersion() : 0;
  }

  public CatalogVersions getVersions() {
    return versions;
  }

  public WitnessGroups.Transition getWitnessTransition() {
    return witnessTransition;
  }

  public SurvivorTable getSurvivors() {
    return survivors;
  }

  public long countSubmissions() {
    return lastJobId - (lineage == null ? 0 : lineage.skippedIdCount());
  }

  public double getMaxInputFraction() {
    return maxInputFraction;
  }

  public long getLastJobId() {
    return lastJobId;
  }

  /** Returns the latest {@link LogTime#clusterMillis} of any record. */
  public long getClusterMillis() {
    return clusterMillis;
  }

  /** Returns the value of the latest {@link CatalogRecord.RecordWorkerOutage}. */
  public @Nullable Long getWorkerOutageStartMillis() {
    return workerOutageStartMillis;
  }

  Header createHeader() {
    return new Header(
        maxInputFraction,
        lastJobId,
        0,
        clusterMillis,
        workers.getEntries().size(),
        jobs.getJobs().size(),
        settings,
        lineage,
        history,
        workersUnconfirmed,
        versions,
        batches.getEntries().size(),
        workerOutageStartMillis,
        settingsVersion,
        fragments,
        consumedMarkers.getEntries(),
        exportLeases.listLeases(),
        partLosses.getEntries(),
        consumedMarkers.getHorizonMillis(),
        witnessTransition,
        survivors.listStoppedWorkerIds(),
        survivors.listGroups());
  }

  /** Begins restoring a snapshot: adopts {@code header} and removes every job and worker. */
  void resetState(Header header) {
    maxInputFraction = header.maxInputFraction();
    settings = header.settings();
    settingsVersion = header.settingsVersion();
    lineage = header.lineage();
    workersUnconfirmed = header.workersUnconfirmed();
    setHistory(Objects.requireNonNullElse(header.history(), CatalogHistory.LEGACY));
    versions = Objects.requireNonNullElse(header.versions(), CatalogVersions.NONE);
    witnessTransition =
        Objects.requireNonNullElse(header.witnessTransition(), WitnessGroups.Transition.INITIAL);
    lastJobId = header.lastJobId();
    fragments = Objects.requireNonNullElse(header.fragments(), FragmentBuffer.EMPTY);
    clusterMillis = header.clusterMillis();
    workerOutageStartMillis = header.workerOutageStartMillis();
    exportLeases.restoreLeases(header.exportLeases());
    partLosses.replaceEntries(header.partLossesByWorkerId());
    survivors.restoreState(header.stoppedWorkerIds(), header.survivorGroups());
    workers.clear();
    batches.clear();
    consumedMarkers.replaceEntries(header.consumedMarkers(), header.markerHorizonMillis());
    jobs.clear();
  }

  void putJob(JobEntry job) {
    jobs.putJob(job);
  }
}
