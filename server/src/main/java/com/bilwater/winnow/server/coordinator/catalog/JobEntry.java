package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobExplanation;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.InputPolicy;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.JobTimeline;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The committed state of one job.
 *
 * @param outcome null until the job finishes
 * @param export set while the job is EXPORTING
 */
public record JobEntry(
    long id,
    Submission submission,
    Execution execution,
    DriverSlot driver,
    @Nullable Outcome outcome,
    List<JobEvent> events,
    @Nullable Export export) {
  private static final String FIRST_STEP = "waiting for the input or a driver";

  /** The order in which waiting jobs get resources: by priority, and then by age. */
  public static final Comparator<JobEntry> QUEUE_ORDER =
      Comparator.comparingInt((JobEntry job) -> job.submission().spec().priority())
          .reversed()
          .thenComparingLong(JobEntry::id);

  private static final int MAX_EVENT_COUNT = 48;

  /**
   * What is fixed at submission.
   *
   * @param inputTime when the marker of {@code --wait-for-input} was found, or null
   * @param snapshotSelectsSchema see {@link InputPolicy}
   */
  public record Submission(
      String requestId,
      JobSpec spec,
      int algorithmVersion,
      double maxInputFraction,
      LogTime time,
      @Nullable LogTime inputTime,
      JobOrigin origin,
      boolean snapshotSelectsSchema) {
    public Submission {
      spec = CatalogHeap.packSpec(spec);
      origin = Objects.requireNonNullElse(origin, JobOrigin.UNKNOWN);
    }

    /** Returns when the job could start: its submission, or the end of its wait for input. */
    public LogTime getStartTime() {
      return inputTime == null ? time : inputTime;
    }

    /** Returns whether the job requires a marker that has not been found. */
    public boolean isMarkerMissing() {
      return spec.waitForInputSeconds() != null && inputTime == null;
    }

    /** Returns whether the wait for input has reached its deadline at {@code clusterMillis}. */
    public boolean isWaitExpired(long clusterMillis) {
      Long limitSeconds = spec.waitForInputSeconds();
      return limitSeconds == null
          || Math.floorDiv(clusterMillis - time.clusterMillis(), 1_000) >= limitSeconds;
    }

    /** Returns B if the request id is {@code B/NAME} with the job's name. */
    public @Nullable String findBatchId() {
      return SubmitRequest.findBatchId(requestId, spec.name());
    }
  }

  /** What is fixed at acceptance. */
  public record Acceptance(
      InputReport input, int plannedRounds, long taskMemoryBytes, LogTime time) {
    public Acceptance {
      input = CatalogHeap.packReport(input);
    }
  }

  /**
   * What the drivers have committed. The offer, listings and manifests are dropped once unneeded.
   */
  public record Execution(
      @Nullable UploadOffer upload,
      @Nullable Acceptance acceptance,
      boolean running,
      List<ManifestPointer> manifests,
      List<RoundReport> rounds,
      JobCounters counters,
      Map<String, ListingDigest> listingsByLocation) {
    public Execution {
      upload = upload == null ? null : CatalogHeap.packOffer(upload);
    }
  }

  /**
   * The job's latest lease.
   *
   * @param host null if the lease has ended, or none was granted yet; {@link WorkerProcess#LEADER}
   *     during a repair
   * @param attemptCount the leases granted since a driver last committed anything
   * @param repairRequested whether the result's replicas must be checked once there is a result
   * @param diskBytes the disk space that is reserved for the job until it finishes
   * @param stoppedWorkers the record counts that the drivers have logged
   */
  public record DriverSlot(
      int epoch,
      @Nullable WorkerProcess host,
      int attemptCount,
      boolean repairRequested,
      long diskBytes,
      List<StoppedWorker> stoppedWorkers) {}

  /**
   * A published result that is being written to the job's output.
   *
   * @param uploadsByTable the uploads of a release before 4.0.0, until they are aborted
   */
  public record Export(
      StoredResult result, Map<String, ObjectUpload> uploadsByTable, boolean retainedOnFailure) {}

  /**
   * How the job finished. A SUCCEEDED job has a reason while its result is lost, and a FAILED job
   * has a result if only its export failed.
   *
   * @param failedJobLoss set while the result of a FAILED job is lost
   * @param abandonedUploadsByTable the uploads of a failed export of a release before 4.0.0, until
   *     they are aborted
   * @param exportId set if the job has succeeded with an export of release 4.0.0 or later
   */
  public record Outcome(
      JobState state,
      @Nullable Reason reason,
      @Nullable StoredResult result,
      LogTime time,
      @Nullable Reason failedJobLoss,
      Map<String, ObjectUpload> abandonedUploadsByTable,
      @Nullable String exportId) {}

  public JobState getState() {
    if (outcome != null) {
      return outcome.state();
    }
    if (export != null) {
      return JobState.EXPORTING;
    }
    if (execution.acceptance() == null) {
      return JobState.LOADING;
    }
    return execution.running() ? JobState.RUNNING : JobState.ACCEPTED;
  }

  public boolean isFinished() {
    return outcome != null;
  }

  /** Returns whether the job waits for its input's marker. Such a job has no driver. */
  public boolean isWaitingForInput() {
    return !isFinished() && submission.isMarkerMissing();
  }

  /**
   * Returns whether {@code spec} describes this job. {@link JobSpec#reuseInput} only ends a wait
   * for input, so it does not count for a job that has no wait or was accepted.
   */
  boolean hasOptions(JobSpec spec) {
    JobSpec submitted = submission.spec();
    boolean reuseIgnored =
        submitted.waitForInputSeconds() == null || execution.acceptance() != null;
    return submitted.equals(
        reuseIgnored && spec.reuseInput() != submitted.reuseInput()
            ? spec.toBuilder().reuseInput(submitted.reuseInput()).build()
            : spec);
  }

  /** Returns whether another job has this job's request id until this one is accepted. */
  public boolean isPendingReplacement() {
    return submission.origin().replacementPending();
  }

  public JobLease getLease() {
    return new JobLease(id, driver.epoch());
  }

  /** Returns the result that clients can download, which an EXPORTING job has too. */
  public @Nullable StoredResult getPublishedResult() {
    return export == null ? getResult() : export.result();
  }

  /** Returns {@code result} with the job's input-fraction cap. */
  public CatalogMessage.PublishedResult describeResult(StoredResult result) {
    long recordCount = Objects.requireNonNull(execution.acceptance()).input().recordCount();
    return new CatalogMessage.PublishedResult(
        result.decodeManifest(),
        RecordCap.computeTotalRecords(submission.maxInputFraction(), recordCount),
        export != null);
  }

  /** Returns why the result of a finished job is unavailable, or null. */
  public @Nullable Reason getLoss() {
    if (outcome == null) {
      return null;
    }
    return outcome.state() == JobState.SUCCEEDED ? outcome.reason() : outcome.failedJobLoss();
  }

  /** Returns the result of a finished job, which the leader keeps replicated. */
  public @Nullable StoredResult getResult() {
    return outcome == null ? null : outcome.result();
  }

  public Map<String, ObjectUpload> getAbandonedUploads() {
    return outcome == null ? Map.of() : outcome.abandonedUploadsByTable();
  }

  public @Nullable Reason getReason() {
    return outcome == null ? null : outcome.reason();
  }

  /** Returns the job's id, or a negative number that the jobs of its batch have in common. */
  private long getShareGroupId() {
    String batchId = submission.findBatchId();
    return batchId == null ? id : Long.MIN_VALUE | batchId.hashCode();
  }

  /** Returns what the holder of the current lease needs in order to start. */
  public JobAssignment createAssignment(InputPolicy inputPolicy) {
    Acceptance acceptance = execution.acceptance();
    return new JobAssignment(
        getLease(),
        submission.spec(),
        submission.algorithmVersion(),
        submission.maxInputFraction(),
        execution.upload(),
        execution.manifests(),
        execution.counters().withTimeline(getTimelineUntilDriver()),
        execution.listingsByLocation(),
        export == null ? null : describeResult(export.result()),
        driver.stoppedWorkers(),
        submission.time().wallMillis(),
        inputPolicy,
        acceptance == null
            ? null
            : new JobAssignment.InputSize(
                acceptance.input().byteCount(), acceptance.input().recordCount()),
        getShareGroupId(),
        submission.getStartTime().clusterMillis());
  }

  /** Returns the committed steps, and then the time until the current driver was assigned. */
  private JobTimeline.Contents getTimelineUntilDriver() {
    long assignedMillis =
        events.stream()
            .filter(event -> event.type().equals("DRIVER_ASSIGNED"))
            .mapToLong(JobEvent::timeMillis)
            .max()
            .orElse(0);
    boolean first = driver.epoch() <= 1;
    return JobTimeline.decodeTimeline(execution.counters().timeline())
        .extendTo(
            assignedMillis - submission.time().wallMillis(),
            first ? FIRST_STEP : "until driver " + driver.epoch(),
            first ? Activity.QUEUEING : Activity.RECOVERING,
            JobTransitions.findReplacedHostId(this));
  }

  /** Returns the critical path, which ends at {@code nowMillis} unless the job has ended. */
  public JobExplanation explainTime(long nowMillis) {
    long submittedMillis = submission.time().wallMillis();
    JobTimeline timeline = execution.counters().timeline();
    long elapsedMillis =
        (outcome == null ? nowMillis : outcome.time().wallMillis()) - submittedMillis;
    JobTimeline.Contents contents;
    if (outcome != null && outcome.result() != null) {
      contents =
          JobTimeline.decodeTimeline(timeline)
              .extendTo(
                  elapsedMillis, timeline == null ? "not recorded" : "ending", Activity.PUBLISHING);
    } else if (driver.epoch() == 0) {
      contents = getTimelineUntilDriver().extendTo(elapsedMillis, FIRST_STEP, Activity.QUEUEING);
    } else {
      contents =
          getTimelineUntilDriver()
              .extendTo(
                  elapsedMillis,
                  outcome == null ? "since the last commit" : "ending",
                  execution.acceptance() == null ? Activity.LOADING : Activity.COMPUTING);
    }
    return new JobExplanation(
        Long.toString(id),
        submission.spec().name(),
        submittedMillis,
        contents.steps(),
        contents.reruns());
  }

  JobEntry withoutRequestId(LogTime time, String message) {
    Submission detached =
        new Submission(
            "",
            submission.spec(),
            submission.algorithmVersion(),
            submission.maxInputFraction(),
            submission.time(),
            submission.inputTime(),
            submission.origin().withHistory(RequestHistory.EMPTY),
            submission.snapshotSelectsSchema());
    return new JobEntry(id, detached, execution, driver, outcome, events, export)
        .withEvent(time, "DETACHED", message);
  }

  JobEntry withAlgorithmVersion(int version) {
    Submission pinned =
        new Submission(
            submission.requestId(),
            submission.spec(),
            version,
            submission.maxInputFraction(),
            submission.time(),
            submission.inputTime(),
            submission.origin(),
            submission.snapshotSelectsSchema());
    return new JobEntry(id, pinned, execution, driver, outcome, events, export);
  }

  /** Returns the job with nothing loaded. A null {@code inputTime} makes it wait. */
  JobEntry withInput(@Nullable LogTime inputTime, @Nullable UploadOffer offer) {
    return new JobEntry(
        id,
        new Submission(
            submission.requestId(),
            submission.spec(),
            submission.algorithmVersion(),
            submission.maxInputFraction(),
            submission.time(),
            inputTime,
            submission.origin(),
            submission.snapshotSelectsSchema()),
        new Execution(
            offer, null, false, List.of(), List.of(), execution.counters(), listBindingListings()),
        new DriverSlot(driver.epoch(), null, 0, false, 0, driver.stoppedWorkers()),
        outcome,
        events,
        export);
  }

  /**
   * Returns the listings of parts whose loss only they can show. A seal shows that too, and a table
   * may have another snapshot after a wait.
   */
  private Map<String, ListingDigest> listBindingListings() {
    JobSpec spec = submission.spec();
    Map<String, ListingDigest> listings = new HashMap<>(execution.listingsByLocation());
    listings
        .keySet()
        .removeIf(
            location ->
                !location.startsWith(WorkerPartMode.SCHEME)
                    || (spec.inputVersion() != null && location.equals(spec.input())));
    return Map.copyOf(listings);
  }

  JobEntry withOrigin(JobOrigin origin) {
    Submission updated =
        new Submission(
            submission.requestId(),
            submission.spec(),
            submission.algorithmVersion(),
            submission.maxInputFraction(),
            submission.time(),
            submission.inputTime(),
            origin,
            submission.snapshotSelectsSchema());
    return new JobEntry(id, updated, execution, driver, outcome, events, export);
  }

  JobEntry withExecution(Execution newExecution) {
    return new JobEntry(id, submission, newExecution, driver, outcome, events, export);
  }

  JobEntry withDriver(int epoch, @Nullable WorkerProcess host, int attemptCount) {
    return new JobEntry(
        id,
        submission,
        execution,
        new DriverSlot(
            epoch,
            host,
            attemptCount,
            driver.repairRequested(),
            driver.diskBytes(),
            driver.stoppedWorkers()),
        outcome,
        events,
        export);
  }

  JobEntry withRepairRequested(boolean requested) {
    return new JobEntry(
        id,
        submission,
        execution,
        new DriverSlot(
            driver.epoch(),
            driver.host(),
            driver.attemptCount(),
            requested,
            driver.diskBytes(),
            driver.stoppedWorkers()),
        outcome,
        events,
        export);
  }

  JobEntry withDiskBytes(long diskBytes) {
    DriverSlot slot =
        new DriverSlot(
            driver.epoch(),
            driver.host(),
            driver.attemptCount(),
            driver.repairRequested(),
            diskBytes,
            driver.stoppedWorkers());
    return new JobEntry(id, submission, execution, slot, outcome, events, export);
  }

  JobEntry withStoppedWorkers(List<StoppedWorker> stoppedWorkers) {
    DriverSlot slot =
        new DriverSlot(
            driver.epoch(),
            driver.host(),
            driver.attemptCount(),
            driver.repairRequested(),
            driver.diskBytes(),
            stoppedWorkers);
    return new JobEntry(id, submission, execution, slot, outcome, events, export);
  }

  JobEntry withExport(Export newExport) {
    return new JobEntry(id, submission, execution, driver, outcome, events, newExport);
  }

  JobEntry withOutcome(Outcome newOutcome) {
    return new JobEntry(id, submission, execution, driver, newOutcome, events, null);
  }

  /** Returns an equal job that shares the strings of its events, as it did before a snapshot. */
  JobEntry withInternedEvents() {
    List<JobEvent> internedEvents = events.stream().map(CatalogHeap::internEvent).toList();
    return new JobEntry(id, submission, execution, driver, outcome, internedEvents, export);
  }

  /** Appends an event that is named after the job's state. */
  JobEntry withStateEvent(LogTime time, String message) {
    return withEvent(time, getState().name(), message);
  }

  /** Appends an event. A full history keeps its oldest and its newest half. */
  JobEntry withEvent(LogTime time, String type, String message) {
    List<JobEvent> newEvents = new ArrayList<>(events);
    if (newEvents.size() == MAX_EVENT_COUNT) {
      newEvents.remove(MAX_EVENT_COUNT / 2);
    }
    newEvents.add(new JobEvent(time.wallMillis(), type, message));
    return new JobEntry(id, submission, execution, driver, outcome, List.copyOf(newEvents), export);
  }
}
