package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.memory.ProcessMemory;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.http.MetricsPage;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.driverhost.DriverHost;
import com.bilwater.winnow.server.worker.driverhost.EpochFences;
import com.bilwater.winnow.server.worker.health.HealthAgent;
import com.bilwater.winnow.server.worker.membership.CatalogPositionFile;
import com.bilwater.winnow.server.worker.membership.CoordinatorClient;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.TaskLoad;
import com.bilwater.winnow.server.worker.task.TaskService;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reports the worker's state in heartbeats and metrics, and acts on the heartbeats' replies. */
final class WorkerReporter implements MembershipAgent.Participant {
  private static final Duration CREDENTIALS_REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final WorkerInfo worker;
  private final StorageService storage;
  private final TaskService tasks;
  private final DriverHost drivers;
  private final EpochFences fences;
  private final JobCollector collector;
  private final HealthAgent health;
  private final ClusterCredentials credentials;
  private final CatalogPositionFile catalogPosition;
  private final boolean startedWithBlocks;
  private long credentialsRefreshNanos = runtime.getTimeNanos();

  WorkerReporter(
      WorkerInfo worker,
      StorageService storage,
      TaskService tasks,
      DriverHost drivers,
      EpochFences fences,
      JobCollector collector,
      HealthAgent health,
      ClusterCredentials credentials,
      CatalogPositionFile catalogPosition) {
    this.catalogPosition = catalogPosition;
    this.credentials = credentials;
    this.health = health;
    this.worker = worker;
    this.storage = storage;
    this.tasks = tasks;
    this.drivers = drivers;
    this.fences = fences;
    this.collector = collector;
    startedWithBlocks = storage.getHighestJobId() > 0;
  }

  @Override
  public MembershipMessage.Heartbeat createHeartbeat(@Nullable Long membershipVersion) {
    TaskLoad load = tasks.getLoad();
    return new MembershipMessage.Heartbeat(
        worker.id(),
        worker.incarnation(),
        membershipVersion,
        load.isIdle(worker.slotCount()),
        health.isStalled(),
        new MembershipMessage.WorkerUsage(
            load.runningCount(),
            load.queuedCount(),
            ProcessMemory.readPeakResidentBytes(),
            storage.getStoredBytes(),
            storage.getFreeBytes(),
            storage.getFileSystemId(),
            credentials.getCredentialsId(),
            storage.getDamageCount()),
        drivers.getProgress(),
        storage.getDamagedJobIds(),
        collector.selectHeldJobs(),
        health.createReport(load.runningCount() > 0));
  }

  @Override
  public boolean isIdle() {
    TaskLoad load = tasks.getLoad();
    return load.runningCount() + load.queuedCount() == 0
        && drivers.getProgress().isEmpty()
        && storage.getDamagedJobIds().isEmpty()
        && health.isNormal();
  }

  @Override
  public void applyReply(
      MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply) {
    catalogPosition.advanceVersion(reply.catalogVersion(), reply.upgradeId(), startedWithBlocks);
    catalogPosition.requireVersion(reply.requiredVersion());
    health.applyReply(reply);
    storage.clearDamagedJobIds(heartbeat.damagedJobIds());
    for (JobLease lease : reply.revokedLeases()) {
      drivers.stopStaleDrivers(lease.jobId(), lease.epoch() + 1);
    }
    collector.observeGeneration(reply.generationId(), reply.upgradeId());
    reply.retiredJobs().forEach(collector::scheduleCollection);
  }

  @Override
  public void applyRegistration(MembershipMessage.Registered reply) {
    fences.raiseFences(reply.currentLeases());
  }

  @Override
  public boolean prepareRegistration(CoordinatorClient coordinators) {
    // The leader takes a later registration with a lower version for an older copy of the disk.
    catalogPosition.requireVersion(catalogPosition.getVersion());
    return followPromotion(coordinators);
  }

  /** A worker that was down may have missed the revocation of its older credentials. */
  private boolean followPromotion(CoordinatorClient coordinators) {
    if (!credentials.isRotating()) {
      return true;
    }
    Message reply = coordinators.callLeader(new MembershipMessage.GetCredentialsId());
    if (reply instanceof MembershipMessage.CredentialsId(String id)) {
      credentials.followPromotion(id);
      return true;
    }
    return false;
  }

  /** The files of a running worker may miss the promotion too. */
  @Override
  public void refreshCredentials(CoordinatorClient coordinators) {
    if (runtime.getTimeNanos() - credentialsRefreshNanos
        >= CREDENTIALS_REFRESH_INTERVAL.toNanos()) {
      var _ = followPromotion(coordinators);
      credentialsRefreshNanos = runtime.getTimeNanos();
    }
  }

  @Override
  public void joinCatalog(long catalogId) throws IOException, InterruptedException {
    collector.discardJobs();
    catalogPosition.writeCatalogId(catalogId);
  }

  MetricsPage createMetricsPage(long memoryBudgetBytes, int connectionCount) {
    TaskLoad load = tasks.getLoad();
    MetricsPage page = new MetricsPage();
    page.addNodeCounters();
    addGauge(page, "running_tasks", "Attempts that are running.", load.runningCount());
    addGauge(page, "queued_tasks", "Attempts that wait for a core or memory.", load.queuedCount());
    addGauge(page, "drivers", "Job drivers on this worker.", drivers.getProgress().size());
    addGauge(page, "memory_budget_bytes", "Limit on resident memory.", memoryBudgetBytes);
    addGauge(page, "peak_resident_bytes", "VmHWM.", ProcessMemory.readPeakResidentBytes());
    addGauge(page, "task_memory_bytes", "Largest task reservation.", worker.taskMemoryBytes());
    addGauge(page, "reserved_memory_bytes", "Memory reserved by tasks.", load.reservedBytes());
    addGauge(page, "stored_bytes", "Size of the stored blocks.", storage.getStoredBytes());
    addGauge(page, "free_disk_bytes", "Space left for blocks.", storage.getFreeBytes());
    addGauge(page, "connections", "Open connections to the node port.", connectionCount);
    addGauge(page, "slow", "1 if the process stalled recently.", health.isStalled() ? 1 : 0);
    addGauge(
        page,
        "degraded",
        "1 if the leader has excluded this worker.",
        health.isDegraded(worker.address()) ? 1 : 0);
    page.addGauge(
        "winnow_worker_disk_probe_seconds",
        "Duration of the latest disk probe.",
        (double) health.getDiskReport().probeMillis() / 1e3);
    tasks
        .getOutcomeCounts()
        .forEach(
            (outcome, count) ->
                page.addCounter(
                    "winnow_worker_attempts_total",
                    "Finished attempts, by SUCCEEDED or reason code.",
                    count.doubleValue(),
                    "outcome",
                    outcome));
    return page;
  }

  private static void addGauge(MetricsPage page, String name, String help, long value) {
    page.addGauge("winnow_worker_" + name, help, (double) value);
  }
}
