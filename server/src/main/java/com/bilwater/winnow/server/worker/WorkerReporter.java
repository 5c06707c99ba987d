package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.memory.ProcessMemory;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.http.MetricsPage;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.TaskLoad;
import com.bilwater.winnow.server.worker.task.TaskService;
import org.jspecify.annotations.Nullable;

/** Reports the worker's state in heartbeats and metrics, and acts on the heartbeats' replies. */
final class WorkerReporter implements MembershipAgent.Participant, AutoCloseable {
  private final WorkerInfo worker;
  private final StorageService storage;
  private final TaskService tasks;
  private final DriverHost drivers;
  private final JobCollector collector;
  private final StallDetector stallDetector = new StallDetector();

  WorkerReporter(
      WorkerInfo worker,
      StorageService storage,
      TaskService tasks,
      DriverHost drivers,
      JobCollector collector) {
    this.worker = worker;
    this.storage = storage;
    this.tasks = tasks;
    this.drivers = drivers;
    this.collector = collector;
  }

  @Override
  public MembershipMessage.Heartbeat createHeartbeat(@Nullable Long membershipVersion) {
    TaskLoad load = tasks.getLoad();
    return new MembershipMessage.Heartbeat(
        worker.id(),
        worker.incarnation(),
        membershipVersion,
        load.isIdle(worker.slotCount()),
        stallDetector.isSlow(),
        new MembershipMessage.WorkerUsage(
            load.runningCount(),
            load.queuedCount(),
            ProcessMemory.readPeakResidentBytes(),
            storage.getStoredBytes(),
            storage.getFreeBytes(),
            storage.getFileSystemId()),
        drivers.getProgress(),
        storage.getDamagedJobIds(),
        collector.selectHeldJobs());
  }

  @Override
  public void applyReply(
      MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply) {
    storage.clearDamagedJobIds(heartbeat.damagedJobIds());
    for (JobLease lease : reply.revokedLeases()) {
      drivers.stopStaleDrivers(lease.jobId(), lease.epoch() + 1);
    }
    reply.retiredJobs().forEach(collector::scheduleCollection);
  }

  MetricsPage createMetricsPage(long memoryBudgetBytes, int connectionCount) {
    TaskLoad load = tasks.getLoad();
    MetricsPage page = new MetricsPage();
    page.addTrafficCounters();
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
    addGauge(page, "slow", "1 if the process stalled recently.", stallDetector.isSlow() ? 1 : 0);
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

  @Override
  public void close() {
    stallDetector.close();
  }

  private static void addGauge(MetricsPage page, String name, String help, long value) {
    page.addGauge("winnow_worker_" + name, help, (double) value);
  }
}
