package com.bilwater.winnow.server.driver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the worker for an attempt, by load, locality and health. */
final class WorkerSelector {
  /** A second attempt per core waits in the worker's queue, so no core waits for the driver. */
  private static final int MAX_ATTEMPTS_PER_SLOT = 2;

  /** In a cluster of this size, the driver's messages alone keep a core busy. */
  private static final int MIN_DEDICATED_HOST_WORKERS = 200;

  private static final double MAX_SLOWDOWN = 3;
  private static final long SLOW_WORKER_RETRY_MILLIS = 30_000;

  /** The cost of waiting for one task, to which the other costs are relative. */
  private static final double BUSY_COST = 2;

  private static final double IDLE_BONUS = 0.4;
  private static final double PREFETCH_BONUS = 1;
  private static final double CONNECTED_BONUS = 0.5;
  private static final int MIN_WIDE_FAN_IN = 48;
  private static final double FAILED_COST = 100;
  private static final long MIN_LOCALITY_BYTES = 1 << 20;

  /** A transfer of this length makes waiting behind a task cheaper than a remote read. */
  private static final double SLOW_TRANSFER_MILLIS = 100;

  /**
   * Keeps a wide stage from choosing among replicas at random, which leaves the last tasks without
   * a free holder.
   */
  private static final double WRITER_BONUS = 0.5;

  private final DriverContext context;
  private final WorkerTable workers;
  private final Placement placement;

  /** By task index, the last worker that read from many peers, and so has connections to them. */
  private final Map<Integer, WorkerState> fanInWorkers = new HashMap<>();

  WorkerSelector(DriverContext context, WorkerTable workers, Placement placement) {
    this.context = context;
    this.workers = workers;
    this.placement = placement;
  }

  private List<WorkerState> getCandidates(Task task) {
    return task.getRequiredWorkers().isEmpty() ? workers.getRing() : task.getRequiredWorkers();
  }

  private static boolean isEligible(Task task, WorkerState worker) {
    // Parts on a draining worker's own disk can be read nowhere else.
    return (task.getRequiredWorkers().isEmpty() ? worker.isUsable() : worker.isResponsive())
        && !task.isExcluded(worker)
        && task.getResources().memoryBytes() <= worker.info.taskMemoryBytes();
  }

  /** Returns whether any worker could run {@code task}, now or after its other attempts. */
  boolean hasEligibleWorker(Task task) {
    return getCandidates(task).stream().anyMatch(worker -> isEligible(task, worker));
  }

  boolean canLaunch(Task task, long bufferedRecords, WorkerState worker) {
    if (worker.attempts.size() >= MAX_ATTEMPTS_PER_SLOT * worker.info.slotCount()
        || !isEligible(task, worker)
        || !placement.canBuffer(worker, bufferedRecords)) {
      return false;
    }
    for (TaskAttempt attempt : task.attempts) {
      if (attempt.worker.equals(worker)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the workers that can start {@code task} now. Suspect and very slow workers are included
   * only if {@code allowSuspect} is set and they are the majority, as in an overloaded cluster.
   */
  List<WorkerState> findFreeWorkers(Task task, boolean allowSuspect) {
    List<WorkerState> freeWorkers = new ArrayList<>();
    long bufferedRecords = task.getResources().bufferedRecords();
    int healthySurplus = 0;
    for (WorkerState worker : getCandidates(task)) {
      if (isEligible(task, worker)) {
        healthySurplus += isAvoided(worker) ? -1 : 1;
      }
      if (canLaunch(task, bufferedRecords, worker)) {
        freeWorkers.add(worker);
      }
    }
    if (!allowSuspect || healthySurplus >= 0) {
      freeWorkers.removeIf(this::isAvoided);
    }
    return freeWorkers;
  }

  private boolean isAvoided(WorkerState worker) {
    return worker.suspect
        || (worker.driverHost && workers.getRing().size() >= MIN_DEDICATED_HOST_WORKERS)
        || (worker.getSlowdown() > MAX_SLOWDOWN
            && context.getTimeMillis() - worker.lastLaunchMillis < SLOW_WORKER_RETRY_MILLIS);
  }

  /** Returns the healthy workers that can start {@code task} and have no work of any job. */
  List<WorkerState> findIdleWorkers(Task task) {
    List<WorkerState> idleWorkers = new ArrayList<>();
    long now = context.getTimeMillis();
    for (WorkerState worker : getCandidates(task)) {
      if (worker.idle
          && now >= worker.reservedUntilMillis
          && !worker.suspect
          && worker.attempts.size() < worker.info.slotCount()
          && canLaunch(task, task.getResources().bufferedRecords(), worker)) {
        idleWorkers.add(worker);
      }
    }
    return idleWorkers;
  }

  /** Returns the best of {@code candidates}, which is not empty. Ties are broken at random. */
  WorkerState chooseWorker(Task task, List<WorkerState> candidates) {
    Map<WorkerState, Long> localBytes = task.getLocalBytes();
    double workBytes = (double) Math.max(MIN_LOCALITY_BYTES, task.getWorkBytes());
    // A bit set keeps hashing out of a loop that runs for every task and worker.
    BitSet holders = new BitSet();
    localBytes.keySet().forEach(worker -> holders.set(worker.index));
    boolean wideStage = 2 * task.stage.tasks.size() > workers.getRing().size();
    double localityBonus =
        1
            + Math.min(
                BUSY_COST,
                candidates.getFirst().estimateTransferMillis(task.getWorkBytes())
                    / SLOW_TRANSFER_MILLIS);
    boolean wideFanIn = localBytes.size() >= MIN_WIDE_FAN_IN;
    WorkerState connected = wideFanIn ? fanInWorkers.get(task.index) : null;
    double prefetchBonus = placement.canExtendPrefetch(task) ? PREFETCH_BONUS : 0;
    int start = context.random.nextInt(candidates.size());
    WorkerState best = candidates.get(start);
    double bestCost = Double.POSITIVE_INFINITY;
    for (int step = 0; step < candidates.size(); step++) {
      WorkerState worker = candidates.get((start + step) % candidates.size());
      double cost =
          BUSY_COST * worker.attempts.size() / worker.info.slotCount()
              + getSlowdownCost(worker, wideStage)
              - prefetchBonus * placement.getPrefetchShare(worker)
              - (worker.idle ? IDLE_BONUS : 0)
              - (worker.equals(connected) ? CONNECTED_BONUS : 0)
              + FAILED_COST * Collections.frequency(task.failedWorkers, worker);
      if (holders.get(worker.index)) {
        cost -= localityBonus * localBytes.getOrDefault(worker, 0L) / workBytes;
        cost -= wideStage && worker.index == task.inputLocalityGroup ? WRITER_BONUS : 0;
      }
      if (cost < bestCost) {
        best = worker;
        bestCost = cost;
      }
    }
    if (wideFanIn) {
      fanInWorkers.put(task.index, best);
    }
    return best;
  }

  long getPrefetchRecords(Task task, WorkerState worker) {
    return placement.canExtendPrefetch(task) ? placement.getPrefetchRecords(worker) : 0;
  }

  /** In a wide stage the alternative to a slow worker is a second task on another one. */
  private static double getSlowdownCost(WorkerState worker, boolean wideStage) {
    double slowdown = worker.getSlowdown();
    if (slowdown > 2) {
      return BUSY_COST * (slowdown - 1);
    }
    return wideStage ? 0 : slowdown - 1;
  }
}
