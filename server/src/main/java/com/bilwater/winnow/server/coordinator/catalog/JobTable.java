package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.JobEvent;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's jobs, and which of them has each request id. An accepted job or a result loses its
 * request id to a replacement only in the log entry that accepts the replacement.
 */
final class JobTable {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final Set<ErrorCode> QUOTING_ERROR_CODES =
      Set.of(ErrorCode.INPUT_MALFORMED, ErrorCode.INPUT_AMBIGUOUS, ErrorCode.INVALID_PARAMETER);

  private final BatchTable batches;
  private final PartLossTable partLosses;
  private final Map<Long, JobEntry> jobs = new TreeMap<>();
  private final Map<String, Long> jobIdsByRequestId = new HashMap<>();

  JobTable(BatchTable batches, PartLossTable partLosses) {
    this.batches = batches;
    this.partLosses = partLosses;
  }

  @Nullable JobEntry findJob(long jobId) {
    return jobs.get(jobId);
  }

  Collection<JobEntry> getJobs() {
    return Collections.unmodifiableCollection(jobs.values());
  }

  @Nullable JobEntry findJobByRequestId(String requestId) {
    Long jobId = jobIdsByRequestId.get(requestId);
    return jobId == null ? null : jobs.get(jobId);
  }

  /**
   * Returns the job that {@code request} repeats, or null if it would create one. A request for a
   * replacement repeats the job that it has created, or else a pending one with the same options.
   */
  @Nullable JobEntry findRepeatedJob(SubmitRequest request) {
    JobEntry owner = findJobByRequestId(request.requestId());
    String replacedJobId = request.replacedJobId();
    if (replacedJobId == null) {
      return owner;
    }
    for (JobEntry job : jobs.values()) {
      JobOrigin origin = job.submission().origin();
      if (replacedJobId.equals(origin.replacedJobId())
          && job.hasOptions(request.job())
          && (Objects.equals(origin.submissionId(), request.submissionId())
              || (job.isPendingReplacement()
                  && job.submission().requestId().equals(request.requestId())))) {
        return job;
      }
    }
    return owner != null && replacedJobId.equals(Long.toString(owner.id())) ? null : owner;
  }

  /** Adds the job that {@code request} has created, in place of the one with its request id. */
  void addJob(JobEntry created, SubmitRequest request, LogTime time) {
    JobEntry job = created;
    JobEntry replaced = findJobByRequestId(request.requestId());
    if (replaced != null) {
      for (JobEntry pending : listPendingReplacements(request.requestId())) {
        cancelReplacedJob(pending.id(), job.id(), time);
      }
      job = job.withOrigin(job.submission().origin().withReplacedJob(request.replacedJobId()));
      if (!ReplacementChecks.isRetainedUntilAcceptance(replaced)) {
        job = moveRequestId(replaced, job);
        retireReplacedJob(replaced, job.id(), time);
      }
    }
    batches.admitJob(request);
    putJob(job);
    for (JobEvent event : job.events()) {
      logEvent(job, event);
    }
  }

  private List<JobEntry> listPendingReplacements(String requestId) {
    return jobs.values().stream()
        .filter(job -> job.isPendingReplacement() && job.submission().requestId().equals(requestId))
        .toList();
  }

  private void cancelReplacedJob(long jobId, long replacementId, LogTime time) {
    Reason reason = new Reason(ErrorCode.CANCELLED, "Job " + replacementId + " replaces this job");
    updateJob(jobId, job -> JobTransitions.interruptJob(job, reason, time));
  }

  /** Returns {@code successor} with the request id of {@code owner} and with its history. */
  private JobEntry moveRequestId(JobEntry owner, JobEntry successor) {
    jobIdsByRequestId.put(owner.submission().requestId(), successor.id());
    return successor.withOrigin(
        successor.submission().origin().withHistory(RequestHistory.ofOwner(owner)));
  }

  /** A result stays downloadable, and an export continues. */
  private void retireReplacedJob(JobEntry replaced, long replacementId, LogTime time) {
    String requestId = replaced.submission().requestId();
    if (replaced.isFinished() && replaced.getPublishedResult() == null) {
      jobs.remove(replaced.id());
      return;
    }
    cancelReplacedJob(replaced.id(), replacementId, time);
    String message = "Job " + replacementId + " has taken the request id " + requestId;
    updateJob(replaced.id(), job -> job.withoutRequestId(time, message));
  }

  /** Returns {@code job}, unless it was just accepted against the history of its request id. */
  private JobEntry checkAcceptance(JobEntry previous, JobEntry job) {
    JobEntry.Acceptance acceptance = job.execution().acceptance();
    JobEntry owner = findJobByRequestId(job.submission().requestId());
    if (owner == null || acceptance == null || previous.execution().acceptance() != null) {
      return job;
    }
    Reason refusal = ReplacementChecks.checkAcceptance(owner, job, partLosses);
    return refusal == null ? job : JobTransitions.endJob(previous, refusal, acceptance.time());
  }

  /** Moves the request id in the entry that accepts a pending replacement. */
  private JobEntry settleReplacement(JobEntry job) {
    String requestId = job.submission().requestId();
    JobEntry replaced = Objects.requireNonNull(findJobByRequestId(requestId));
    JobEntry.Acceptance acceptance = job.execution().acceptance();
    if (acceptance != null) {
      retireReplacedJob(replaced, job.id(), acceptance.time());
      return moveRequestId(replaced, job);
    }
    return job.outcome() == null
        ? job
        : job.withoutRequestId(
            job.outcome().time(), "Job " + replaced.id() + " keeps the request id " + requestId);
  }

  /** Gives a request id that a client or the expiry has freed to its pending replacement. */
  private void promoteReplacement(JobEntry owner) {
    String requestId = owner.submission().requestId();
    for (JobEntry pending : listPendingReplacements(requestId)) {
      batches.admitJob(new SubmitRequest(requestId, pending.submission().spec(), null));
      jobs.put(pending.id(), moveRequestId(owner, pending));
    }
  }

  /** The lost entries may have replaced any job, and published the replacement's result. */
  void recordRecovery() {
    Map<String, List<JobEntry>> jobsByRequestId =
        jobs.values().stream().collect(Collectors.groupingBy(job -> job.submission().requestId()));
    jobsByRequestId.forEach(
        (requestId, claimants) -> {
          JobEntry owner = findJobByRequestId(requestId);
          if (owner != null) {
            JobOrigin origin = owner.submission().origin();
            putJob(
                owner.withOrigin(origin.withHistory(origin.history().addRecoveredJobs(claimants))));
          }
        });
  }

  void updateJob(long jobId, UnaryOperator<JobEntry> transition) {
    JobEntry previous = jobs.get(jobId);
    if (previous == null) {
      return;
    }
    JobEntry changed = checkAcceptance(previous, transition.apply(previous));
    JobEntry job = changed.isPendingReplacement() ? settleReplacement(changed) : changed;
    jobs.put(jobId, job);
    int firstNewIndex = job.events().lastIndexOf(previous.events().getLast()) + 1;
    job.events().stream().skip(firstNewIndex).forEach(event -> logEvent(job, event));
  }

  /** Omits the message of an input error, because it may quote input values. */
  private static void logEvent(JobEntry job, JobEvent event) {
    Reason reason = job.getReason();
    String message =
        reason != null && QUOTING_ERROR_CODES.contains(reason.code())
            ? reason.code() + "; 'winnow events' shows the message"
            : event.message();
    LOG.info(
        "job={} epoch={} {}: {}",
        job.id(),
        job.driver().epoch(),
        event.type(),
        message.replaceAll("\\p{Cc}", " "));
  }

  void detachJob(long jobId, LogTime time) {
    JobEntry job = jobs.get(jobId);
    if (job != null
        && job.isFinished()
        && jobIdsByRequestId.remove(job.submission().requestId(), jobId)) {
      batches.recordRemoval(job, time);
      String requestId = job.submission().requestId();
      updateJob(
          jobId,
          entry -> entry.withoutRequestId(time, "A client freed the request id " + requestId));
      promoteReplacement(job);
    }
  }

  void deleteJob(long jobId, boolean batchesUpdated, LogTime time) {
    JobEntry job = jobs.get(jobId);
    if (job != null && job.isFinished()) {
      jobs.remove(jobId);
      jobIdsByRequestId.remove(job.submission().requestId());
      if (batchesUpdated) {
        batches.recordRemoval(job, time);
      }
      promoteReplacement(job);
    }
  }

  /** Applies a change that neither accepts nor ends a job, without logging its events. */
  void replaceJobs(UnaryOperator<JobEntry> change) {
    jobs.replaceAll((_, job) -> change.apply(job));
  }

  void putJob(JobEntry job) {
    jobs.put(job.id(), job);
    if (!job.submission().requestId().isEmpty() && !job.isPendingReplacement()) {
      jobIdsByRequestId.put(job.submission().requestId(), job.id());
    }
  }

  void clear() {
    jobs.clear();
    jobIdsByRequestId.clear();
  }
}
