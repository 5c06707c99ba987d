package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.memory.ProcessMemory;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.raft.MemberState;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import com.bilwater.winnow.server.coordinator.service.CoordinatorService;
import com.bilwater.winnow.server.coordinator.service.PeerDirectory;
import com.bilwater.winnow.server.http.HttpCall;
import com.bilwater.winnow.server.http.MetricsPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Readiness and Prometheus metrics. Every coordinator answers; the leader adds the cluster's
 * figures.
 */
final class MonitoringRoutes {
  private final CoordinatorService service;
  private final PeerDirectory peers;
  private final ReplicatedLog log;
  private final ClusterCredentials credentials;

  MonitoringRoutes(
      CoordinatorService service,
      PeerDirectory peers,
      ReplicatedLog log,
      ClusterCredentials credentials) {
    this.credentials = credentials;
    this.log = log;
    this.service = service;
    this.peers = peers;
  }

  void getReadiness(HttpCall call) throws IOException {
    if (isReady()) {
      call.sendText(200, "ready\n");
    } else {
      call.sendText(503, log.findDiskProblem().orElseGet(log::describeOutage) + "\n");
    }
  }

  private boolean isReady() {
    return service.isAdmitted()
        && log.findDiskProblem().isEmpty()
        && (service.isLeading() || peers.isReadyFollower());
  }

  void getMetrics(HttpCall call) throws IOException {
    boolean leading = service.isLeading();
    MetricsPage page =
        leading ? service.callLeader(MonitoringRoutes::createClusterMetrics) : new MetricsPage();
    page.addNodeCounters();
    page.addGauge("winnow_coordinator_leader", "1 if this coordinator leads.", leading ? 1 : 0);
    page.addGauge(
        "winnow_coordinator_ready",
        "1 if this coordinator has caught up and knows a leader.",
        isReady() ? 1 : 0);
    page.addGauge(
        "winnow_coordinator_waiting_for_resume",
        "1 if no leader is elected until a coordinator returns or 'winnow cluster resume' runs.",
        log.isWaitingForResume() ? 1 : 0);
    page.addGauge(
        "winnow_coordinator_missing_members",
        "Coordinators that this one does not reach, or that have another log.",
        countMatches(log.getMemberStates(), state -> state == MemberState.UNREACHABLE));
    page.addGauge(
        "winnow_catalog_loss_detected",
        "1 if this leader rejects workers and submissions because its catalog has lost data.",
        leading && service.isLossDetected() ? 1 : 0);
    Optional<String> diskProblem = log.findDiskProblem();
    page.addGauge(
        "winnow_coordinator_degraded",
        "1 if this coordinator's disk hangs or fails.",
        diskProblem.isPresent() ? 1 : 0,
        "reason",
        diskProblem.orElse(""));
    page.addGauge(
        "winnow_coordinator_peak_resident_bytes",
        "Peak resident memory of this process.",
        (double) ProcessMemory.readPeakResidentBytes());
    credentials
        .findCertificateExpiry()
        .ifPresent(
            expiry ->
                page.addGauge(
                    "winnow_certificate_expiry_timestamp_seconds",
                    "When the node certificate of this process expires.",
                    (double) expiry.getEpochSecond()));
    page.sendTo(call);
  }

  private static MetricsPage createClusterMetrics(Leader leader) {
    MetricsPage page = new MetricsPage();
    List<JobStatus> jobs =
        leader.getCatalog().getJobs().stream().map(leader::getJobStatus).toList();
    page.addCounter(
        "winnow_jobs_submitted_total",
        "Jobs submitted since the cluster was created.",
        (double) leader.getCatalog().countSubmissions());
    for (JobState state : JobState.values()) {
      page.addGauge(
          "winnow_jobs",
          "Retained jobs by state.",
          countMatches(jobs, job -> job.state() == state),
          "state",
          state.name());
    }
    page.addGauge(
        "winnow_jobs_waiting",
        "Unfinished jobs that cannot proceed.",
        countMatches(jobs, job -> job.progress() != null && job.progress().waitingFor() != null));
    page.addGauge(
        "winnow_rerun_tasks",
        "Rerun tasks of the retained jobs.",
        (double) jobs.stream().mapToLong(JobStatus::rerunTaskCount).sum());
    JobMetrics.addMetrics(page, jobs);
    page.addGauge(
        "winnow_results_lost",
        "Retained results that have lost every replica of a block.",
        (double)
            leader.getCatalog().getJobs().stream().filter(job -> job.getLoss() != null).count());
    page.addGauge(
        "winnow_workers_with_changed_disks",
        "Workers whose disk change refuses worker:// inputs until 'winnow cluster confirm-workers'"
            + " runs.",
        countMatches(
            List.copyOf(leader.getCatalog().getWorkers().getEntries()),
            worker ->
                worker.mode() != WorkerEntry.Mode.REMOVED && !worker.diskChanges().isEmpty()));
    List<ClusterStatus.Node> workers = leader.getFleet().listWorkers();
    for (String state : List.of("UP", "DEGRADED", "DRAINING", "DRAINED", "DOWN")) {
      page.addGauge(
          "winnow_workers",
          "Workers by state.",
          countMatches(workers, worker -> worker.state().equals(state)),
          "state",
          state);
    }
    workers.stream()
        .filter(worker -> worker.state().equals("DEGRADED"))
        .forEach(
            worker ->
                page.addGauge(
                    "winnow_degraded_worker",
                    "1 for each worker that is DEGRADED.",
                    1,
                    "worker",
                    worker.id()));
    page.addGauge(
        "winnow_broken_paths",
        "Pairs of racks or of workers that cannot reach each other.",
        leader.getFleet().getBrokenPaths().size());
    page.addGauge(
        "winnow_max_heartbeat_age_seconds",
        "The longest silence of a worker that is not down.",
        workers.stream().mapToDouble(ClusterStatus.Node::heartbeatAgeSeconds).reduce(0, Math::max));
    page.addGauge(
        "winnow_under_replicated_blocks",
        "Blocks with too few replicas on workers that are up.",
        (double) leader.getFleet().countUnderReplicatedBlocks());
    return page;
  }

  private static <T> double countMatches(List<T> values, Predicate<T> predicate) {
    return (double) values.stream().filter(predicate).count();
  }
}
