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
import com.bilwater.winnow.server.http.Metric;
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
      // The requests that end the wait need this coordinator, so the status stays 200.
      call.sendText(
          200,
          service.isAwaitingRegistrations()
              ? "ready, but workers must register before a submission; 'winnow cluster status'"
                  + " names them\n"
              : "ready\n");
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
    page.addSample(Metric.COORDINATOR_LEADER, leading ? 1 : 0);
    page.addSample(Metric.COORDINATOR_READY, isReady() ? 1 : 0);
    page.addSample(Metric.COORDINATOR_WAITING_FOR_RESUME, log.isWaitingForResume() ? 1 : 0);
    page.addSample(
        Metric.COORDINATOR_MISSING_MEMBERS,
        countMatches(log.getMemberStates(), state -> state == MemberState.UNREACHABLE));
    page.addSample(Metric.CATALOG_LOSS_DETECTED, leading && service.isLossDetected() ? 1 : 0);
    Optional<String> diskProblem = log.findDiskProblem();
    page.addSample(
        Metric.COORDINATOR_DEGRADED, diskProblem.isPresent() ? 1 : 0, diskProblem.orElse(""));
    page.addSample(
        Metric.COORDINATOR_PEAK_RESIDENT_BYTES, (double) ProcessMemory.readPeakResidentBytes());
    credentials
        .findCertificateExpiry()
        .ifPresent(
            expiry ->
                page.addSample(
                    Metric.CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS, (double) expiry.getEpochSecond()));
    page.sendTo(call);
  }

  private static MetricsPage createClusterMetrics(Leader leader) {
    MetricsPage page = new MetricsPage();
    List<JobStatus> jobs =
        leader.getCatalog().getJobs().stream().map(leader::getJobStatus).toList();
    page.addSample(Metric.JOBS_SUBMITTED_TOTAL, (double) leader.getCatalog().countSubmissions());
    for (JobState state : JobState.values()) {
      page.addSample(Metric.JOBS, countMatches(jobs, job -> job.state() == state), state.name());
    }
    page.addSample(
        Metric.JOBS_WAITING,
        countMatches(jobs, job -> job.progress() != null && job.progress().waitingFor() != null));
    page.addSample(
        Metric.RERUN_TASKS, (double) jobs.stream().mapToLong(JobStatus::rerunTaskCount).sum());
    JobMetrics.addMetrics(page, jobs);
    page.addSample(
        Metric.RESULTS_LOST,
        (double)
            leader.getCatalog().getJobs().stream().filter(job -> job.getLoss() != null).count());
    page.addSample(
        Metric.WORKERS_WITH_CHANGED_DISKS,
        countMatches(
            List.copyOf(leader.getCatalog().getWorkers().getEntries()),
            WorkerEntry::hasChangedDisk));
    List<ClusterStatus.Node> workers = leader.getFleet().listWorkers();
    for (String state : List.of("UP", "DEGRADED", "DRAINING", "DRAINED", "DOWN")) {
      page.addSample(
          Metric.WORKERS, countMatches(workers, worker -> worker.state().equals(state)), state);
    }
    workers.stream()
        .filter(worker -> worker.state().equals("DEGRADED"))
        .forEach(worker -> page.addSample(Metric.DEGRADED_WORKER, 1, worker.id()));
    page.addSample(Metric.BROKEN_PATHS, leader.getFleet().getBrokenPaths().size());
    page.addSample(
        Metric.MAX_HEARTBEAT_AGE_SECONDS,
        workers.stream().mapToDouble(ClusterStatus.Node::heartbeatAgeSeconds).reduce(0, Math::max));
    page.addSample(
        Metric.UNDER_REPLICATED_BLOCKS, (double) leader.getFleet().countUnderReplicatedBlocks());
    return page;
  }

  private static <T> double countMatches(List<T> values, Predicate<T> predicate) {
    return (double) values.stream().filter(predicate).count();
  }
}
