package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RoundReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client history against the promises in docs/guarantees.md, job by job.
 *
 * <p>A job only moves forward, so its history is linearizable if no operation observes less
 * progress than one that ended before it started. An unknown outcome constrains nothing. For n
 * operations the check takes O(n log n) time.
 */
final class HistoryChecker {
  private static final long MIN_CAP_RECORDS = 4096;
  private static final int FINISHED = Integer.MAX_VALUE;
  private static final int EXPORTING = FINISHED - 1;

  private final List<Operation> operations;
  private final List<JobStatus> statuses;
  private final JobSpec spec;
  private final Set<String> violations = new LinkedHashSet<>();

  private HistoryChecker(List<Operation> operations, JobSpec spec) {
    this.operations =
        operations.stream().sorted(Comparator.comparingLong(Operation::endMicros)).toList();
    this.spec = spec;
    statuses = this.operations.stream().map(Operation::status).filter(Objects::nonNull).toList();
  }

  /**
   * Returns the violations, each prefixed with its promise.
   *
   * @param expectedDigests by job name; a job without one may fail, but only with a reason
   */
  static List<String> checkHistory(
      List<Operation> history, List<JobSpec> jobs, Map<String, String> expectedDigests) {
    List<String> violations = new ArrayList<>();
    for (JobSpec spec : jobs) {
      Map<String, List<Operation>> operationsByRequestId =
          history.stream()
              .filter(operation -> operation.jobName().equals(spec.name()))
              .collect(Collectors.groupingBy(Operation::requestId));
      if (operationsByRequestId.isEmpty()) {
        violations.add("liveness: " + spec.name() + " has no recorded operation");
      }
      for (List<Operation> operations : operationsByRequestId.values()) {
        HistoryChecker checker = new HistoryChecker(operations, spec);
        checker.checkOrder();
        checker.checkOutcome(expectedDigests.get(spec.name()));
        checker.checkRounds();
        checker.statuses.forEach(checker::checkBounds);
        violations.addAll(checker.violations);
      }
    }
    return violations;
  }

  /** Returns the most records of a loaded job that one machine may hold. */
  static long getRecordCap(JobStatus status) {
    return status.maxInputFraction() >= 1 || status.input() == null
        ? Long.MAX_VALUE
        : Math.max(
            MIN_CAP_RECORDS, (long) (status.maxInputFraction() * status.input().recordCount()));
  }

  private void checkOrder() {
    long deletionMicros =
        operations.stream()
            .filter(operation -> operation.type() == Operation.Type.DELETE)
            .mapToLong(Operation::startMicros)
            .min()
            .orElse(Long.MAX_VALUE);
    TreeMap<Long, Integer> progressByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    for (Operation operation : operations) {
      int knownProgress =
          requireNonNull(progressByTime.lowerEntry(operation.startMicros())).getValue();
      int progress = getProgress(operation);
      JobStatus status = operation.status();
      if (status != null && progress < knownProgress) {
        reportViolation(
            "P1",
            "went back to %s with %d committed rounds"
                .formatted(status.state(), status.committedRounds()));
      } else if (operation.hasError(ErrorCode.JOB_NOT_FOUND)) {
        if (knownProgress > 0 && operation.endMicros() < deletionMicros) {
          reportViolation("P1", "was not found after it had been acknowledged");
        }
      } else if (operation.hasError(ErrorCode.JOB_NOT_FINISHED) && knownProgress >= EXPORTING) {
        reportViolation("P5", "had no result after it had finished");
      }
      progressByTime.put(
          operation.endMicros(), Math.max(progress, progressByTime.lastEntry().getValue()));
    }
  }

  /** Returns a number that never decreases during a job; 0 if the operation observed nothing. */
  private int getProgress(Operation operation) {
    JobStatus status = operation.status();
    if (status == null) {
      int publishedProgress = spec.output() == null ? FINISHED : EXPORTING;
      return operation.digest() == null ? 0 : publishedProgress;
    }
    return switch (status.state()) {
      case LOADING -> 1;
      case ACCEPTED -> 2;
      case RUNNING -> 3 + status.committedRounds();
      case EXPORTING -> EXPORTING;
      case REFUSED, SUCCEEDED, FAILED, CANCELLED -> FINISHED;
    };
  }

  private void checkOutcome(@Nullable String expectedDigest) {
    if (statuses.stream().map(status -> List.of(status.id(), status.name())).distinct().count()
        > 1) {
      reportViolation("P1", "has several job ids or names for one request id");
    }
    List<JobStatus> outcomes =
        statuses.stream().filter(status -> status.state().isTerminal()).toList();
    if (outcomes.isEmpty()) {
      reportViolation(
          "P1",
          "did not finish; " + (statuses.isEmpty() ? "no status" : statuses.getLast().progress()));
      return;
    }
    JobStatus outcome = outcomes.getFirst();
    for (JobStatus other : outcomes) {
      if (other.state() != outcome.state() || !Objects.equals(other.result(), outcome.result())) {
        reportViolation("P5", "changed its outcome after it was " + outcome.state());
      }
    }
    if (outcome.state() == JobState.REFUSED
        && statuses.stream()
            .anyMatch(
                status -> status.state() != JobState.LOADING && !status.state().isTerminal())) {
      reportViolation("P4", "was refused after it had been accepted");
    }
    String publishedDigest = outcome.result() == null ? null : outcome.result().digest();
    if (outcome.state() != JobState.SUCCEEDED) {
      if (expectedDigest != null || outcome.reason() == null) {
        reportViolation("P1", "is " + outcome.state() + " with reason " + outcome.reason());
      }
    } else if (publishedDigest == null || !publishedDigest.equals(expectedDigest)) {
      reportViolation("P2", "has digest " + publishedDigest + ", expected " + expectedDigest);
    }
    for (Operation operation : operations) {
      if (operation.digest() != null && !operation.digest().equals(publishedDigest)) {
        reportViolation(
            "P5", "was downloaded as " + operation.digest() + ", published as " + publishedDigest);
      }
    }
  }

  /** A report has the round's times, so a round that is committed again has a different one. */
  private void checkRounds() {
    Map<Integer, RoundReport> reports = new HashMap<>();
    for (JobStatus status : statuses) {
      for (int index = 0; index < status.rounds().size(); index++) {
        RoundReport report = status.rounds().get(index);
        if (!report.equals(reports.computeIfAbsent(index, _ -> report))) {
          reportViolation("S2", "committed round " + (index + 1) + " more than once");
        }
      }
    }
  }

  private void checkBounds(JobStatus status) {
    boolean exporting = spec.output() != null && status.state() == JobState.EXPORTING;
    if (status.result() != null && status.state() != JobState.SUCCEEDED && !exporting) {
      reportViolation("P5", "has a result while it is " + status.state());
    }
    checkBound("P4", "planned_rounds", status.plannedRounds(), spec.maxRounds());
    checkBound("P4", "committed_rounds", status.committedRounds(), status.plannedRounds());
    checkBound("P4", "peak_held_records", status.peakHeldRecords(), getRecordCap(status));
    for (RoundReport round : status.rounds()) {
      checkBound(
          "S1", "max_task_memory_bytes", round.maxTaskMemoryBytes(), status.taskMemoryBytes());
    }
    if (status.result() != null && spec.parameters().containsKey("k")) {
      Map<String, Long> counts = status.result().metrics().counts();
      checkBound(
          "S3",
          "candidate_count",
          counts.getOrDefault("candidate_count", 0L),
          counts.getOrDefault("planned_candidate_count", 0L));
      if (status.result().recordCount() != Long.parseLong(spec.parameters().get("k"))) {
        reportViolation("P3", "has " + status.result().recordCount() + " centers");
      }
    }
  }

  private void checkBound(String promise, String name, long value, long bound) {
    if (value > bound) {
      reportViolation(promise, "has %s %d, above the bound of %d".formatted(name, value, bound));
    }
  }

  private void reportViolation(String promise, String message) {
    String jobId = statuses.isEmpty() ? "unknown" : statuses.getFirst().id();
    violations.add("%s: job %s (%s) %s".formatted(promise, jobId, spec.name(), message));
  }
}
