package com.bilwater.winnow.server.http;

import java.util.List;
import java.util.Locale;

/**
 * The Prometheus metrics other than the {@link com.bilwater.winnow.runtime.NodeCounter}s.
 * docs/reference/metrics.md is generated from both.
 */
public enum Metric {
  COORDINATOR_LEADER(Source.COORDINATOR, "1 if this coordinator leads."),
  COORDINATOR_READY(Source.COORDINATOR, "1 if this coordinator has caught up and knows a leader."),
  COORDINATOR_WAITING_FOR_RESUME(
      Source.COORDINATOR,
      "1 if no leader is elected until a coordinator returns or 'winnow cluster resume' runs."),
  COORDINATOR_MISSING_MEMBERS(
      Source.COORDINATOR, "Coordinators that this one does not reach, or that have another log."),
  CATALOG_LOSS_DETECTED(
      Source.COORDINATOR,
      "1 if this leader rejects workers and submissions because its catalog has lost data."),
  COORDINATOR_DEGRADED(
      Source.COORDINATOR, "1 if this coordinator's disk hangs or fails.", "reason"),
  COORDINATOR_PEAK_RESIDENT_BYTES(Source.COORDINATOR, "Peak resident memory of this process."),
  CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS(
      Source.COORDINATOR,
      "When the node certificate of this process expires. Present only with TLS."),
  JOBS_SUBMITTED_TOTAL(Source.LEADER, "Jobs submitted since the cluster was created."),
  JOBS(Source.LEADER, "Retained jobs by state.", "state"),
  JOBS_WAITING(Source.LEADER, "Unfinished jobs that cannot proceed."),
  RERUN_TASKS(Source.LEADER, "Rerun tasks of the retained jobs."),
  RESULTS_LOST(Source.LEADER, "Retained results that have lost every replica of a block."),
  WORKERS_WITH_CHANGED_DISKS(
      Source.LEADER,
      "Workers whose disk change refuses worker:// inputs until 'winnow cluster confirm-workers'"
          + " runs."),
  WORKERS(Source.LEADER, "Workers by state.", "state"),
  DEGRADED_WORKER(Source.LEADER, "1 for each worker that is DEGRADED.", "worker"),
  BROKEN_PATHS(Source.LEADER, "Pairs of zones, racks or workers that cannot reach each other."),
  MAX_HEARTBEAT_AGE_SECONDS(Source.LEADER, "The longest silence of a worker that is not down."),
  UNDER_REPLICATED_BLOCKS(
      Source.LEADER,
      "Blocks with too few confirmed replicas, including those just written or waiting for a"
          + " check."),
  JOBS_LATE(
      Source.LEADER,
      "Unfinished jobs that have taken 1.5 times as long as their previous run, plus 5 s."),
  JOB_AGE_SECONDS(
      Source.LEADER,
      "Time since the submission of each of the 200 oldest unfinished jobs.",
      "id",
      "name"),
  JOB_PROGRESS_RATIO(
      Source.LEADER, "Estimated progress of each of the 200 oldest unfinished jobs.", "id", "name"),
  ESTIMATED_FINISH_TIMESTAMP_SECONDS(
      Source.LEADER, "When the last unfinished job is expected to finish."),
  JOB_LAST_SUCCESS_TIMESTAMP_SECONDS(
      Source.LEADER,
      "When the latest successful job of each of the 200 most recent names finished.",
      "name"),
  WORKER_RUNNING_TASKS(Source.WORKER, "Attempts that are running."),
  WORKER_QUEUED_TASKS(Source.WORKER, "Attempts that wait for a core or memory."),
  WORKER_DRIVERS(Source.WORKER, "Job drivers on this worker."),
  WORKER_MEMORY_BUDGET_BYTES(Source.WORKER, "Limit on resident memory."),
  WORKER_PEAK_RESIDENT_BYTES(Source.WORKER, "Peak resident memory of this process (VmHWM)."),
  WORKER_TASK_MEMORY_BYTES(Source.WORKER, "Largest task reservation."),
  WORKER_RESERVED_MEMORY_BYTES(Source.WORKER, "Memory reserved by tasks."),
  WORKER_STORED_BYTES(Source.WORKER, "Size of the stored blocks."),
  WORKER_FREE_DISK_BYTES(Source.WORKER, "Space left for blocks."),
  WORKER_CONNECTIONS(Source.WORKER, "Open connections to the node port."),
  WORKER_SLOW(Source.WORKER, "1 if the process could not run for most of the last second."),
  WORKER_DEGRADED(Source.WORKER, "1 if the leader has excluded this worker."),
  WORKER_DISK_PROBE_SECONDS(Source.WORKER, "Duration of the latest disk probe."),
  WORKER_ATTEMPTS_TOTAL(
      Source.WORKER, "Finished attempts, by SUCCEEDED or reason code.", "outcome");

  /** The nodes that export a metric. */
  public enum Source {
    COORDINATOR,
    LEADER,
    WORKER
  }

  private final Source source;
  private final String description;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> labelNames;

  Metric(Source source, String description, String... labelNames) {
    this.source = source;
    this.description = description;
    this.labelNames = List.of(labelNames);
  }

  /** Returns the name in Prometheus, which ends in {@code _total} for a counter. */
  public String getSeriesName() {
    return "winnow_" + name().toLowerCase(Locale.ROOT);
  }

  public Source getSource() {
    return source;
  }

  public String getDescription() {
    return description;
  }

  public List<String> getLabelNames() {
    return labelNames;
  }
}
