package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.memory.ProcessMemory;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.http.Metric;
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
            tasks.countUncancelledAttempts(),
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
  public void applyRemoval(MembershipMessage.Removed reply) {
    catalogPosition.advanceVersion(reply.catalogVersion(), reply.upgradeId(), startedWithBlocks);
    catalogPosition.requireVersion(reply.catalogVersion());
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
    page.addSample(Metric.WORKER_RUNNING_TASKS, load.runningCount());
    page.addSample(Metric.WORKER_QUEUED_TASKS, load.queuedCount());
    page.addSample(Metric.WORKER_DRIVERS, drivers.getProgress().size());
    page.addSample(Metric.WORKER_MEMORY_BUDGET_BYTES, (double) memoryBudgetBytes);
    page.addSample(
        Metric.WORKER_PEAK_RESIDENT_BYTES, (double) ProcessMemory.readPeakResidentBytes());
    page.addSample(Metric.WORKER_TASK_MEMORY_BYTES, (double) worker.taskMemoryBytes());
    page.addSample(Metric.WORKER_RESERVED_MEMORY_BYTES, (double) load.reservedBytes());
    page.addSample(Metric.WORKER_STORED_BYTES, (double) storage.getStoredBytes());
    page.addSample(Metric.WORKER_FREE_DISK_BYTES, (double) storage.getFreeBytes());
    page.addSample(Metric.WORKER_CONNECTIONS, connectionCount);
    page.addSample(Metric.WORKER_SLOW, health.isStalled() ? 1 : 0);
    page.addSample(Metric.WORKER_DEGRADED, health.isDegraded(worker.address()) ? 1 : 0);
    page.addSample(
        Metric.WORKER_DISK_PROBE_SECONDS, (double) health.getDiskReport().probeMillis() / 1e3);
    tasks
        .getOutcomeCounts()
        .forEach(
            (outcome, count) ->
                page.addSample(Metric.WORKER_ATTEMPTS_TOTAL, count.doubleValue(), outcome));
    return page;
  }
}
