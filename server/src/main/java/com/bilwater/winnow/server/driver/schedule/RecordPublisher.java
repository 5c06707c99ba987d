package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.OutputRecord;
import com.bilwater.winnow.protocol.message.PlanRecord;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.TaskIdentity;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves what would be lost with the driver's machine to other machines: its plan records, and the
 * output records of the tasks that ran there. They travel with attempts, so they cost no message,
 * and they arrive no later than the first work that depends on them.
 */
final class RecordPublisher {
  private static final int PLAN_HOLDER_COUNT = 3;

  /** An attempt takes no further output record once it has this many bytes of summaries. */
  private static final int MAX_COPIED_BYTES = 64 << 10;

  /** A larger summary is that of a wide inspection, which costs less to repeat than to copy. */
  private static final int MAX_SUMMARY_BYTES = 256 << 10;

  /** Limits the heap of the copies while no attempt starts on another machine. */
  private static final long MAX_PENDING_BYTES = 1 << 20;

  /** One process of a worker that was sent a plan. */
  private record PlanHolder(WorkerState worker, long incarnation) {
    boolean isLost() {
      return worker.isLost() || worker.getInfo().incarnation() != incarnation;
    }
  }

  private record PublishedPlan(PlanRecord record, List<PlanHolder> holders) {}

  private final DriverContext context;
  private final Placement placement;

  private final Map<TaskKey, PublishedPlan> plansByKey = new LinkedHashMap<>();
  private final Deque<OutputRecord> pendingCopies = new ArrayDeque<>();
  private long pendingBytes;
  private int committedStageCount;

  RecordPublisher(DriverContext context, Placement placement) {
    this.placement = placement;
    this.context = context;
  }

  void publishPlan(TaskKey key, int stageIndex, byte[] bytes) {
    PlanRecord record = new PlanRecord(key, context.createId(), stageIndex, bytes);
    plansByKey.put(key, new PublishedPlan(record, new ArrayList<>()));
  }

  /** Copies {@code record} unless its {@code holder} would outlive the driver's machine. */
  void publishOutput(OutputRecord record, WorkerState holder) {
    if (isOnHostMachine(holder)
        && pendingBytes < MAX_PENDING_BYTES
        && record.output().summary().length <= MAX_SUMMARY_BYTES) {
      pendingCopies.add(record);
      pendingBytes += record.output().summary().length;
    }
  }

  void setCommittedStageCount(int stageCount) {
    committedStageCount = stageCount;
    plansByKey.values().removeIf(plan -> plan.record().stageIndex() < stageCount);
  }

  /** Returns what a new attempt takes to {@code worker}. */
  Provenance createProvenance(@Nullable TaskIdentity identity, WorkerState worker) {
    boolean carrier = !isOnHostMachine(worker);
    return new Provenance(
        identity,
        committedStageCount,
        placement.getCap().bufferedRecords(),
        carrier ? takePlans(worker) : List.of(),
        carrier ? takeCopies() : List.of());
  }

  private List<PlanRecord> takePlans(WorkerState worker) {
    List<PlanRecord> plans = new ArrayList<>();
    for (PublishedPlan plan : plansByKey.values()) {
      plan.holders().removeIf(PlanHolder::isLost);
      if (needsHolder(plan.holders(), worker)) {
        plan.holders().add(new PlanHolder(worker, worker.getInfo().incarnation()));
        plans.add(plan.record());
      }
    }
    return List.copyOf(plans);
  }

  private List<OutputRecord> takeCopies() {
    List<OutputRecord> copies = new ArrayList<>();
    long minPendingBytes = pendingBytes - MAX_COPIED_BYTES;
    while (!pendingCopies.isEmpty() && pendingBytes > minPendingBytes) {
      OutputRecord record = pendingCopies.remove();
      pendingBytes -= record.output().summary().length;
      if (record.identity().stageIndex() >= committedStageCount) {
        copies.add(record);
      }
    }
    return List.copyOf(copies);
  }

  private boolean needsHolder(List<PlanHolder> holders, WorkerState worker) {
    if (holders.size() < PLAN_HOLDER_COUNT) {
      return holders.stream()
          .noneMatch(holder -> holder.worker().getMachine().equals(worker.getMachine()));
    }
    return holders.stream()
        .allMatch(holder -> getHostDistance(holder.worker()) < getHostDistance(worker));
  }

  private boolean isOnHostMachine(WorkerState worker) {
    return worker.getInfo().machineId().equals(getHost().machineId());
  }

  /** Returns 0 for the rack of the driver's host, 1 for the rest of its zone, and otherwise 2. */
  private int getHostDistance(WorkerState worker) {
    if (!worker.getInfo().zone().equals(getHost().zone())) {
      return 2;
    }
    return worker.getInfo().rack().equals(getHost().rack()) ? 0 : 1;
  }

  private WorkerInfo getHost() {
    return context.environment.getHost();
  }
}
