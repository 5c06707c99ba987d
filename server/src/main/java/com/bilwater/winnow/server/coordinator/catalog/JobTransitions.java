package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.JobCounters;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ListingDigest;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry.Execution;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry.Outcome;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life cycle of a job, as pure functions from one {@link JobEntry} to the next. */
final class JobTransitions {
  private static final String DRIVER_ERROR = "DRIVER_ERROR";

  /** This many retryable failures of drivers without a commit end a job. */
  private static final int MAX_DRIVER_ERROR_COUNT = 3;

  private static final Pattern ASSIGNMENT_MESSAGE =
      Pattern.compile("Epoch \\d+ on (?<host>\\S+): (?<cause>.*)", Pattern.DOTALL);

  private JobTransitions() {}

  static JobEntry createJob(
      long jobId, CatalogRecord.SubmitJob submit, double clusterFraction, LogTime time) {
    SubmitRequest request = submit.request();
    JobSpec spec = request.job();
    double fraction = Objects.requireNonNullElse(spec.maxInputFraction(), clusterFraction);
    JobEntry job =
        new JobEntry(
                jobId,
                new JobEntry.Submission(
                    request.requestId(),
                    spec,
                    submit.algorithmVersion(),
                    fraction,
                    time,
                    null,
                    new JobOrigin(request.submissionId(), null, Map.of())
                        .withOfferedSideDigests(
                            submit.sideOffersRecorded()
                                ? ReplacementChecks.digestSideOffers(request)
                                : Map.of()),
                    // Both came with release 5.0.0.
                    submit.sideOffersRecorded()),
                new Execution(
                    request.upload(),
                    null,
                    false,
                    List.of(),
                    List.of(),
                    JobCounters.ZERO,
                    Map.of()),
                new JobEntry.DriverSlot(0, null, 0, false, 0, List.of()),
                null,
                List.of(),
                null)
            .withEvent(time, "SUBMITTED", spec.type() + " job with input " + spec.input());
    if (submit.refusal() != null) {
      return endJob(job, submit.refusal(), time);
    }
    if (job.isWaitingForInput()) {
      return applyOffer(job, request.upload(), time);
    }
    return submit.driverHost() == null
        ? job
        : assignDriver(
            job,
            new CatalogRecord.AssignDriver(
                new JobLease(jobId, 1), submit.driverHost(), "first driver"),
            time);
  }

  /** A client offers files only once it sees their marker, so an offer ends the wait. */
  static JobEntry applyOffer(JobEntry job, @Nullable UploadOffer offer, LogTime time) {
    return offer == null || offer.files().isEmpty()
        ? job
        : releaseJob(job, offer, "the client", time);
  }

  /** Ends the wait for input. {@code observer} names who found the marker. */
  static JobEntry releaseJob(
      JobEntry job, @Nullable UploadOffer offer, String observer, LogTime time) {
    if (!job.isWaitingForInput()) {
      return job;
    }
    JobEntry released = job.withInput(time, offer);
    return observer.equals(CatalogRecord.ReleaseJob.DEADLINE)
        ? released.withEvent(
            time, "INPUT_DEADLINE", "The wait has ended, so the next listing is the last")
        : released.withEvent(time, "INPUT_READY", SuccessMarker.NAME + " was found by " + observer);
  }

  static JobEntry assignDriver(JobEntry job, CatalogRecord.AssignDriver assign, LogTime time) {
    int epoch = assign.lease().epoch();
    // Version 1 logs assign the repair of a result to a driver.
    boolean repairing = job.getResult() != null;
    if (epoch <= job.driver().epoch()
        || (job.isFinished() && !repairing)
        || job.isWaitingForInput()) {
      return job;
    }
    return (repairing ? job.withRepairRequested(false) : job)
        .withDriver(epoch, assign.host(), job.driver().attemptCount() + 1)
        .withEvent(
            time,
            "DRIVER_ASSIGNED",
            "Epoch " + epoch + " on " + assign.host().workerId() + ": " + assign.cause());
  }

  /** Returns the previous driver's host if the cause of the latest assignment names it, or null. */
  static @Nullable String findReplacedHostId(JobEntry job) {
    List<Matcher> assignments =
        job.events().reversed().stream()
            .filter(event -> event.type().equals("DRIVER_ASSIGNED"))
            .map(event -> ASSIGNMENT_MESSAGE.matcher(event.message()))
            .filter(Matcher::matches)
            .limit(2)
            .toList();
    if (assignments.size() < 2) {
      return null;
    }
    String hostId = assignments.getLast().group("host");
    return (" " + assignments.getFirst().group("cause")).contains(" " + hostId + " ")
        ? hostId
        : null;
  }

  /**
   * Returns the job after a driver's request, which is the same job if the request is a repetition.
   *
   * @throws WinnowException if the lease is stale or the request is out of order
   */
  static JobEntry applyDriverRequest(
      JobEntry job, CatalogMessage.DriverRequest request, LogTime time) {
    boolean currentEpoch = request.lease().equals(job.getLease());
    if (currentEpoch && job.driver().host() != null) {
      return switch (request) {
        case CatalogMessage.ReserveDisk reserve ->
            job.getState() == JobState.LOADING ? job.withDiskBytes(reserve.diskBytes()) : job;
        case CatalogMessage.RecordListing listing -> recordListing(job, listing, time);
        case CatalogMessage.ConsumeMarkers _ -> job;
        case CatalogMessage.AcceptJob accept -> acceptJob(job, accept, time);
        case CatalogMessage.ReplanJob replan -> replanJob(job, replan, time);
        case CatalogMessage.ChangeLimits change -> changeLimits(job, change, time);
        case CatalogMessage.ResetAttempts _ -> resetAttempts(job);
        case CatalogMessage.CommitRound commit -> commitRound(job, commit, time);
        case CatalogMessage.PublishResult publish -> publishResult(job, publish, time);
        case CatalogMessage.RecordUpload record -> recordUpload(job, record);
        case CatalogMessage.AcquireExportLease _, CatalogMessage.AbandonExport _ ->
            job.withExport(requireExport(job));
        case CatalogMessage.RecordExportUpload _ -> resetAttempts(job);
        case CatalogMessage.RecordReplicas record -> recordReplicas(job, record);
        case CatalogMessage.RecordStoppedWorkers record -> job.withStoppedWorkers(record.workers());
        case CatalogMessage.FinishExport finish -> finishExport(job, finish, time);
        case CatalogMessage.FailJob fail -> failJob(job, fail, time);
        case CatalogMessage.CommitBatch batch -> applyBatch(job, batch, time);
      };
    }
    CatalogMessage.DriverRequest lastRequest =
        request instanceof CatalogMessage.CommitBatch batch && !batch.requests().isEmpty()
            ? batch.requests().getLast()
            : request;
    boolean repeated =
        (lastRequest instanceof CatalogMessage.PublishResult && job.getPublishedResult() != null)
            || (lastRequest instanceof CatalogMessage.FinishExport
                && job.getState() == JobState.SUCCEEDED)
            || (lastRequest instanceof CatalogMessage.FailJob fail
                && fail.reason().equals(job.getReason()));
    if (currentEpoch && repeated) {
      return job;
    }
    throw createStaleEpochFailure(job, request.lease());
  }

  private static WinnowException createStaleEpochFailure(JobEntry job, JobLease lease) {
    return new WinnowException(
        ErrorCode.STALE_EPOCH,
        "The lease with epoch %d has ended; job %d is %s at epoch %d"
            .formatted(lease.epoch(), job.id(), job.getState(), job.driver().epoch()));
  }

  private static JobEntry applyBatch(JobEntry job, CatalogMessage.CommitBatch batch, LogTime time) {
    JobEntry updatedJob = job;
    for (CatalogMessage.DriverRequest request : batch.requests()) {
      updatedJob = applyDriverRequest(updatedJob, request, time);
    }
    return updatedJob;
  }

  private static JobEntry recordListing(
      JobEntry job, CatalogMessage.RecordListing listing, LogTime time) {
    if (job.getState() != JobState.LOADING) {
      return job;
    }
    Execution execution = job.execution();
    Map<String, ListingDigest> listings = new HashMap<>(execution.listingsByLocation());
    ListingDigest digest = listing.digest();
    boolean repeated = digest.equals(listings.put(listing.location(), digest));
    JobEntry reportedJob =
        repeated || digest.skippedWorkerIds().isEmpty()
            ? job
            : job.withEvent(
                time, "WORKERS_SKIPPED", digest.describeSkippedWorkers(listing.location()));
    return reportedJob.withExecution(
        new Execution(
            execution.upload(),
            null,
            false,
            List.of(),
            List.of(),
            execution.counters(),
            Map.copyOf(listings)));
  }

  private static JobEntry acceptJob(JobEntry job, CatalogMessage.AcceptJob accept, LogTime time) {
    if (job.getState() != JobState.LOADING) {
      return job;
    }
    var acceptance =
        new JobEntry.Acceptance(
            accept.input(), accept.plan().rounds().size(), accept.taskMemoryBytes(), time);
    return resetAttempts(job)
        .withOrigin(job.submission().origin().withSources(accept.sources()))
        .withDiskBytes(accept.plan().diskBytes())
        .withExecution(
            new Execution(
                null,
                acceptance,
                false,
                List.of(accept.manifest()),
                List.of(),
                accept.counters(),
                Map.of()))
        .withEvent(
            time,
            "ACCEPTED",
            accept.input().recordCount()
                + " records stored; planned rounds: "
                + acceptance.plannedRounds());
  }

  private static JobEntry replanJob(JobEntry job, CatalogMessage.ReplanJob replan, LogTime time) {
    JobEntry.Submission submission = job.submission();
    if (submission.algorithmVersion() == replan.algorithmVersion()) {
      return job;
    }
    Execution execution = job.execution();
    JobEntry.Acceptance accepted = execution.acceptance();
    JobEntry pinned = resetAttempts(job).withAlgorithmVersion(replan.algorithmVersion());
    requireInOrder(
        job,
        !job.isFinished() && (accepted == null) == (replan.plan() == null),
        "be planned again");
    JobPlan plan = replan.plan();
    if (accepted == null || plan == null) {
      return pinned;
    }
    return replacePlan(
            pinned,
            plan,
            accepted.taskMemoryBytes(),
            List.of(execution.manifests().getFirst()),
            List.of())
        .withEvent(
            time,
            "REPLANNED",
            "Algorithm version "
                + submission.algorithmVersion()
                + " became "
                + replan.algorithmVersion()
                + "; planned rounds: "
                + plan.rounds().size());
  }

  private static JobEntry changeLimits(
      JobEntry job, CatalogMessage.ChangeLimits change, LogTime time) {
    List<ManifestPointer> manifests = job.execution().manifests();
    requireInOrder(job, !manifests.isEmpty(), "change its limits");
    return replacePlan(
            job.withDriver(job.driver().epoch(), null, 0),
            change.plan(),
            change.taskMemoryBytes(),
            appendElement(
                change.keepsRounds() ? manifests : manifests.subList(0, 1), change.manifest()),
            change.keepsRounds() ? job.execution().rounds() : List.of())
        .withEvent(
            time,
            change.keepsRounds() || job.execution().rounds().isEmpty()
                ? "REPLANNED"
                : "ROUNDS_REPEATED",
            "%s; task memory: %s bytes; planned rounds: %s"
                .formatted(
                    Objects.requireNonNullElse(
                        change.cause(), "The workers no longer fit the plan"),
                    change.taskMemoryBytes(),
                    change.plan().rounds().size()));
  }

  private static JobEntry replacePlan(
      JobEntry job,
      JobPlan plan,
      long taskMemoryBytes,
      List<ManifestPointer> manifests,
      List<RoundReport> rounds) {
    Execution execution = job.execution();
    JobEntry.Acceptance accepted = Objects.requireNonNull(execution.acceptance());
    return job.withDiskBytes(plan.diskBytes())
        .withExecution(
            new Execution(
                null,
                new JobEntry.Acceptance(
                    accepted.input(), plan.rounds().size(), taskMemoryBytes, accepted.time()),
                execution.running(),
                manifests,
                rounds,
                execution.counters(),
                Map.of()));
  }

  static JobEntry markRunning(JobEntry job) {
    Execution execution = job.execution();
    return job.getState() != JobState.ACCEPTED
        ? job
        : job.withExecution(
            new Execution(
                null,
                execution.acceptance(),
                true,
                execution.manifests(),
                execution.rounds(),
                execution.counters(),
                Map.of()));
  }

  private static JobEntry commitRound(
      JobEntry job, CatalogMessage.CommitRound commit, LogTime time) {
    Execution execution = job.execution();
    if (commit.roundIndex() < execution.rounds().size()) {
      return job;
    }
    requireInOrder(
        job,
        execution.acceptance() != null
            && !job.isFinished()
            && commit.roundIndex() == execution.rounds().size(),
        "commit the round with index " + commit.roundIndex());
    RoundReport report = commit.report();
    return resetAttempts(job)
        .withExecution(
            new Execution(
                null,
                execution.acceptance(),
                true,
                appendElement(execution.manifests(), commit.manifest()),
                appendElement(execution.rounds(), report),
                commit.counters(),
                Map.of()))
        .withEvent(
            time,
            "ROUND_COMMITTED",
            "Round %s (%s): %s records in, %s out"
                .formatted(
                    commit.roundIndex() + 1,
                    report.name(),
                    report.inputRecords(),
                    report.outputRecords()));
  }

  private static JobEntry publishResult(
      JobEntry job, CatalogMessage.PublishResult publish, LogTime time) {
    requireInOrder(
        job,
        job.execution().acceptance() != null && !publish.manifest().tables().isEmpty(),
        "publish " + publish.manifest().tables().size() + " tables");
    if (job.isFinished()) {
      return finishRepair(
          job,
          new CatalogRecord.FinishRepair(publish.lease(), publish.manifest().blocks(), null, false),
          time);
    }
    StoredResult result = StoredResult.fromManifest(publish.manifest());
    JobEntry published = endLease(job, publish.counters());
    return (job.submission().spec().output() == null
            ? published.withOutcome(
                new Outcome(JobState.SUCCEEDED, null, result, time, null, Map.of(), null))
            : published.withExport(new JobEntry.Export(result, Map.of(), false)))
        .withStateEvent(time, result.summary().recordCount() + " records published");
  }

  private static JobEntry recordUpload(JobEntry job, CatalogMessage.RecordUpload record) {
    JobEntry.Export export = requireExport(job);
    Map<String, ObjectUpload> uploads = new HashMap<>(export.uploadsByTable());
    uploads.put(record.tableName(), record.upload());
    return resetAttempts(job)
        .withExport(
            new JobEntry.Export(export.result(), Map.copyOf(uploads), record.retainedOnFailure()));
  }

  private static JobEntry recordReplicas(JobEntry job, CatalogMessage.RecordReplicas record) {
    JobEntry.Export export = requireExport(job);
    return job.withExport(
        new JobEntry.Export(
            export.result().withBlocks(Objects.requireNonNull(record.packedBlocks())),
            export.uploadsByTable(),
            export.retainedOnFailure()));
  }

  private static JobEntry finishExport(
      JobEntry job, CatalogMessage.FinishExport finish, LogTime time) {
    return endLease(job, finish.counters())
        .withOutcome(
            new Outcome(
                JobState.SUCCEEDED,
                null,
                requireExport(job).result(),
                time,
                null,
                Map.of(),
                finish.exportId()))
        .withStateEvent(time, "The result is written to " + job.submission().spec().output());
  }

  static JobEntry retainUploads(JobEntry job) {
    JobEntry.Export export = job.export();
    return export == null
        ? job
        : job.withExport(new JobEntry.Export(export.result(), export.uploadsByTable(), true));
  }

  static JobEntry finishExportCleanup(JobEntry job) {
    if (job.export() != null) {
      return job.withExport(new JobEntry.Export(job.export().result(), Map.of(), false));
    }
    Outcome outcome = job.outcome();
    return outcome == null
        ? job
        : job.withOutcome(
            new Outcome(
                outcome.state(),
                outcome.reason(),
                outcome.result(),
                outcome.time(),
                outcome.failedJobLoss(),
                Map.of(),
                outcome.exportId()));
  }

  private static JobEntry.Export requireExport(JobEntry job) {
    requireInOrder(job, job.export() != null, "export its result");
    return Objects.requireNonNull(job.export());
  }

  private static JobEntry failJob(JobEntry job, CatalogMessage.FailJob fail, LogTime time) {
    if (fail.retryable()) {
      List<String> errors = listDriverErrors(job);
      String prefix = "Epoch " + fail.lease().epoch() + ": ";
      if (errors.stream().anyMatch(error -> error.startsWith(prefix))) {
        return job;
      }
      if (errors.size() + 1 < MAX_DRIVER_ERROR_COUNT) {
        // The driver stops, so the leader replaces it.
        return job.withEvent(time, DRIVER_ERROR, prefix + fail.reason().message());
      }
    }
    if (fail.reason().code() == ErrorCode.INPUT_NOT_READY && job.getState() == JobState.LOADING) {
      // The export has started again, or the listing reached a worker that lacks the marker.
      return job.withInput(null, null)
          .withEvent(
              time, "INPUT_NOT_READY", SuccessMarker.NOT_READY_PREFIX + fail.reason().message());
    }
    return job.isFinished()
        ? finishRepair(
            job, new CatalogRecord.FinishRepair(fail.lease(), null, fail.reason(), false), time)
        : endJob(endLease(job, fail.counters()), fail.reason(), time);
  }

  /** Returns the messages of the retryable failures since the job's last commit. */
  private static List<String> listDriverErrors(JobEntry job) {
    return job.events().reversed().stream()
        .takeWhile(event -> !List.of("ACCEPTED", "ROUND_COMMITTED").contains(event.type()))
        .filter(event -> event.type().equals(DRIVER_ERROR))
        .map(JobEvent::message)
        .toList();
  }

  static JobEntry startRepair(JobEntry job, JobLease lease) {
    if (job.getResult() == null || lease.epoch() <= job.driver().epoch()) {
      throw createStaleEpochFailure(job, lease);
    }
    return job.withRepairRequested(false).withDriver(lease.epoch(), WorkerProcess.LEADER, 0);
  }

  /** A lost result stays published, so that a worker that returns keeps its replicas. */
  static JobEntry finishRepair(JobEntry job, CatalogRecord.FinishRepair finish, LogTime time) {
    Outcome outcome = job.outcome();
    if (outcome == null
        || outcome.result() == null
        || job.driver().host() == null
        || !finish.lease().equals(job.getLease())) {
      throw createStaleEpochFailure(job, finish.lease());
    }
    StoredResult result =
        finish.changedBlocks() == null
            ? outcome.result()
            : outcome.result().withBlocks(finish.changedBlocks());
    Reason loss = finish.loss();
    JobEntry repaired =
        job.withDriver(job.driver().epoch(), null, 0)
            .withOutcome(
                new Outcome(
                    outcome.state(),
                    outcome.state() == JobState.SUCCEEDED ? loss : outcome.reason(),
                    result,
                    outcome.time(),
                    outcome.state() != JobState.SUCCEEDED && finish.recordsLossOfFailedJob()
                        ? loss
                        : null,
                    outcome.abandonedUploadsByTable(),
                    outcome.exportId()));
    if (result.checksumCount() > outcome.result().checksumCount()) {
      // The migration has examined no placement, so a repair follows it.
      return repaired.withRepairRequested(true);
    }
    if (Objects.equals(loss, job.getLoss()) && (loss != null || finish.changedBlocks() == null)) {
      return repaired;
    }
    return loss == null
        ? repaired.withEvent(
            time, "RESULT_REPAIRED", "Replicas of each block: at least " + result.minReplicaCount())
        : repaired.withEvent(time, "REPAIR_FAILED", loss.code() + ": " + loss.message());
  }

  /**
   * Ends a job from outside its driver. A published job cannot be cancelled, because a request that
   * completes its object may already be in flight.
   */
  static JobEntry interruptJob(JobEntry job, Reason reason, LogTime time) {
    return job.export() != null && reason.code() != ErrorCode.INSUFFICIENT_WORKERS
        ? job
        : endJob(job, reason, time);
  }

  static JobEntry endJob(JobEntry job, Reason reason, LogTime time) {
    if (job.isFinished()) {
      return job;
    }
    JobState failedState = job.getState() == JobState.LOADING ? JobState.REFUSED : JobState.FAILED;
    JobState state = reason.code() == ErrorCode.CANCELLED ? JobState.CANCELLED : failedState;
    JobEntry.Export export = job.export();
    Map<String, ObjectUpload> abandonedUploads =
        export != null && export.retainedOnFailure() ? export.uploadsByTable() : Map.of();
    return endLease(job, job.execution().counters())
        .withOutcome(
            new Outcome(
                state, reason, job.getPublishedResult(), time, null, abandonedUploads, null))
        .withStateEvent(time, reason.code() + ": " + reason.message());
  }

  private static JobEntry endLease(JobEntry job, JobCounters counters) {
    Execution execution = job.execution();
    return job.withDriver(job.driver().epoch(), null, 0)
        .withExecution(
            new Execution(
                null,
                execution.acceptance(),
                false,
                List.of(),
                execution.rounds(),
                job.isFinished() ? execution.counters() : counters,
                Map.of()));
  }

  private static JobEntry resetAttempts(JobEntry job) {
    return job.withDriver(job.driver().epoch(), job.driver().host(), 1);
  }

  private static void requireInOrder(JobEntry job, boolean inOrder, String action) {
    if (!inOrder) {
      throw new WinnowException(
          ErrorCode.INTERNAL_ERROR,
          "Job %d is %s with %d committed rounds, so it cannot %s"
              .formatted(job.id(), job.getState(), job.execution().rounds().size(), action));
    }
  }

  private static <T> List<T> appendElement(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
