package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.WorkerEligibility;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The limits that a job can be planned for when workers differ in task memory. A tier consists of
 * the workers with at least some amount; smaller workers store blocks and run the tasks that fit.
 */
final class MemoryTiers {
  /** The first tier omits the smallest workers while they have at most this share of the slots. */
  private static final double MAX_OMITTED_SLOT_SHARE = 0.1;

  private MemoryTiers() {}

  /**
   * Returns at least one tier, from the widest to the one with the most memory. Machines that are
   * down still count for storage, and as tiers above the first, unless they are draining.
   */
  static List<ClusterLimits> listLimits(
      Collection<WorkerInfo> workers, long maxTaskMemoryBytes, double maxInputFraction) {
    List<WorkerInfo> members =
        workers.stream().filter(worker -> worker.drainJobId() == null).toList();
    int machineCount = (int) members.stream().map(WorkerInfo::machineId).distinct().count();
    TreeMap<Long, List<WorkerInfo>> membersByMemory = new TreeMap<>();
    for (WorkerInfo worker : members) {
      membersByMemory
          .computeIfAbsent(
              Math.min(maxTaskMemoryBytes, worker.taskMemoryBytes()), _ -> new ArrayList<>())
          .add(worker);
    }
    if (members.isEmpty()) {
      membersByMemory.put(maxTaskMemoryBytes, List.of());
    }
    int totalSlotCount =
        members.stream().filter(MemoryTiers::isUp).mapToInt(WorkerInfo::slotCount).sum();
    List<ClusterLimits> tiers = new ArrayList<>();
    int workerCount = 0;
    int slotCount = 0;
    long slotBytes = maxTaskMemoryBytes;
    for (Map.Entry<Long, List<WorkerInfo>> tier : membersByMemory.descendingMap().entrySet()) {
      for (WorkerInfo worker : tier.getValue()) {
        slotBytes = Math.min(slotBytes, worker.taskMemoryBytes() / worker.slotCount());
        workerCount += isUp(worker) ? 1 : 0;
        slotCount += isUp(worker) ? worker.slotCount() : 0;
      }
      tiers.add(
          new ClusterLimits(
              Math.max(1, workerCount),
              Math.max(1, machineCount),
              Math.max(1, slotCount),
              tier.getKey(),
              slotBytes,
              maxInputFraction));
      if (totalSlotCount - slotCount <= MAX_OMITTED_SLOT_SHARE * totalSlotCount) {
        break;
      }
    }
    return tiers.reversed();
  }

  private static boolean isUp(WorkerInfo worker) {
    return WorkerEligibility.isInService(worker);
  }
}
