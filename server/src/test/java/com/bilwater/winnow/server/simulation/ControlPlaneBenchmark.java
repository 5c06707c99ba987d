package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.input.WidthPolicy;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Measures the real driver and leader on one six-round job in a large simulated fleet. The driver
 * is stopped in the last reduce stage, which gives its retained heap and exercises recovery.
 *
 * <p>It runs only when named with {@code -Dtest}; the {@code simulation.*} properties set its size.
 */
class ControlPlaneBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int ROUND_COUNT = 6;

  /** The heap of a worker of 256 MiB, whose driver decides the default width. */
  private static final long SMALL_HEAP_BYTES = 40 << 20;

  /** The CPU time of one component's events, including the encoding of the messages they send. */
  private static final class CpuTimer {
    long eventCount;
    long totalNanos;
    long maxNanos;

    void runEvent(Runnable event) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      event.run();
      long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
      eventCount++;
      totalNanos += nanos;
      maxNanos = Math.max(maxNanos, nanos);
    }

    @Override
    public String toString() {
      return "%.2f s CPU, %d events, mean %.1f us, max %.0f ms"
          .formatted(totalNanos / 1e9, eventCount, totalNanos / 1e3 / eventCount, maxNanos / 1e6);
    }
  }

  private final Map<String, Long> messageCounts = new HashMap<>();
  private final Map<String, Long> byteCounts = new HashMap<>();
  private final Map<String, Set<String>> peersByAddress = new HashMap<>();
  private final Map<String, Integer> maxBytesByType = new TreeMap<>();
  private final Map<String, Integer> countsByType = new TreeMap<>();
  private final Map<String, Integer> hostCountsByType = new HashMap<>();
  private final Set<String> driverAddresses = new HashSet<>();
  private final Map<String, CpuTimer> stageTimers = new LinkedHashMap<>();
  private final SequencedSet<String> launchedStageNames = new LinkedHashSet<>();

  /** The stage that the driver's time is counted for: the last one to start. */
  private String stageName = "starting";

  private long driverHeapBytes = -1;

  @Test
  void measureLargeJob() {
    int workerCount = Integer.getInteger("simulation.workerCount", 1000);
    int workersPerMachine = Integer.getInteger("simulation.workersPerMachine", 1);
    int slotCount = Integer.getInteger("simulation.slotCount", 1);
    int taskCount =
        Integer.getInteger(
            "simulation.taskCount",
            Math.min(workerCount, WidthPolicy.computeMaxSlotCount(workerCount, SMALL_HEAP_BYTES)));
    int partCount = Integer.getInteger("simulation.partCount", taskCount);
    long rowCount = Long.getLong("simulation.rowCount", 1_000_000_000);
    JobShape shape =
        new JobShape(
            ROUND_COUNT,
            taskCount,
            Integer.getInteger("simulation.runCount", 32_000) / taskCount,
            2,
            true,
            64,
            Math.clamp(workerCount * slotCount / taskCount, 1, slotCount));
    EventLoop loop = new EventLoop(1);
    SimulatedCluster cluster =
        new SimulatedCluster(
            loop,
            new SimulatedCluster.Topology(
                workerCount / workersPerMachine,
                workersPerMachine,
                Integer.getInteger("simulation.rackCount", 32),
                slotCount,
                1L << 40));
    cluster.driverSettings = DriverSettings.DEFAULTS;
    CpuTimer leaderTimer = new CpuTimer();
    cluster.driverExecutor =
        event -> stageTimers.computeIfAbsent(stageName, _ -> new CpuTimer()).runEvent(event);
    cluster.leaderExecutor = leaderTimer::runEvent;
    cluster.network.interceptor = this::measureMessage;
    cluster.launchListener =
        (lease, attempt) -> {
          if (launchedStageNames.add(attempt.label().replaceFirst(" task=.*", ""))) {
            stageName = launchedStageNames.getLast();
            System.out.printf("%.1f s: %s%n", loop.getTimeMillis() / 1e3, stageName);
          }
          SyntheticTask task = SyntheticTask.findTask(attempt);
          if (driverHeapBytes < 0
              && task != null
              && task.isReduceTask()
              && task.roundIndex() == ROUND_COUNT - 1) {
            driverHeapBytes = 0;
            stageName = "recovery";
            System.out.printf("%.1f s: the driver stops%n", loop.getTimeMillis() / 1e3);
            loop.scheduleAction(20, () -> measureDriverHeap(cluster, lease));
          }
        };
    long startMillis = loop.getTimeMillis();
    cluster.submitJob(
        shape,
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, rowCount, partCount),
        Integer.getInteger("simulation.fractionPercent", 2 * workersPerMachine) / 100.0,
        0);
    loop.runUntil(() -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 600_000);
    System.out.printf("%.1f s: the job has ended%n", loop.getTimeMillis() / 1e3);
    cluster.checker.checkTermination();

    System.out.printf("%s, %d rows, %s%n", cluster.topology, rowCount, shape);
    System.out.printf(
        "Simulated time: %.1f s; %s%n",
        (loop.getTimeMillis() - startMillis) / 1e3,
        cluster.catalog.getJob(1).execution().counters());
    stageTimers.forEach((name, timer) -> System.out.printf("Driver, %s: %s%n", name, timer));
    System.out.printf(
        "Driver's retained heap: %.1f MiB%nLeader: %s%n", driverHeapBytes / 1048576.0, leaderTimer);
    messageCounts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(4)
        .forEach(
            entry ->
                System.out.printf(
                    "%s: %d messages, %.1f MB, %d peers%n",
                    entry.getKey(),
                    entry.getValue(),
                    byteCounts.get(entry.getKey()) / 1e6,
                    peersByAddress.get(entry.getKey()).size()));
    countsByType.forEach(
        (type, count) ->
            System.out.printf(
                "  %s: %d messages, %d at a driver's host, max %d bytes%n",
                type, count, hostCountsByType.getOrDefault(type, 0), maxBytesByType.get(type)));
  }

  /** Returns a copy of {@code message}, so that its receiver shares no memory with its sender. */
  private Message measureMessage(String source, String target, Message message) {
    if (message instanceof DriverMessage.StartDriver) {
      driverAddresses.add(target);
    }
    byte[] bytes = RecordCodec.encode(Message.class, message);
    for (String address : List.of(source, target)) {
      messageCounts.merge(address, 1L, Long::sum);
      peersByAddress
          .computeIfAbsent(address, _ -> new HashSet<>())
          .add(address.equals(source) ? target : source);
      byteCounts.merge(address, (long) bytes.length, Long::sum);
    }
    countsByType.merge(message.getClass().getSimpleName(), 1, Integer::sum);
    if (driverAddresses.contains(source) || driverAddresses.contains(target)) {
      hostCountsByType.merge(message.getClass().getSimpleName(), 1, Integer::sum);
    }
    maxBytesByType.merge(message.getClass().getSimpleName(), bytes.length, Math::max);
    return RecordCodec.decode(Message.class, bytes);
  }

  private void measureDriverHeap(SimulatedCluster cluster, JobLease lease) {
    long usedBytes = measureUsedHeap();
    cluster
        .getWorker(cluster.catalog.getJob(lease.jobId()).driver().host().workerId())
        .drivers
        .get(lease)
        .stopDriver();
    driverHeapBytes = Math.max(0, usedBytes - measureUsedHeap());
  }

  private static long measureUsedHeap() {
    // With a single collection, the difference of two measurements was sometimes 0.
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
