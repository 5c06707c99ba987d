package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker for each replica, within the input-fraction cap.
 *
 * <p>Further replicas go to the first replica's successors on a ring that all jobs share, skipping
 * its machine and, where possible, its rack. So few distinct sets of machines hold all copies of a
 * block, and a random multiple failure rarely loses one.
 */
public final class Placement {
  /** The number of successors among which the least loaded is chosen. */
  private static final int SCATTER_WIDTH = 3;

  private static final int MAX_SUCCESSOR_DISTANCE = 64;

  /** About as many records as a reader's buffer holds. */
  private static final long MAX_PREFETCH_RECORDS = 1 << 18;

  private static final int OVERLOAD_PENALTY = 1;
  private static final int SAME_RACK_PENALTY = 2;
  private static final int SLOW_PENALTY = 4;
  private static final int FAILING_DISK_PENALTY = 8;
  private static final int FULL_DISK_PENALTY = 9;
  private static final int UNREACHABLE_PENALTY = 10;

  private final DriverContext context;
  private final WorkerTable workers;
  private final UnusableFiles unusableFiles;
  private RecordCap cap = RecordCap.UNLIMITED;
  private boolean prefetchExtensible = true;
  private boolean avoidingUnaccountedMachines;

  Placement(DriverContext context, WorkerTable workers, UnusableFiles unusableFiles) {
    this.context = context;
    this.workers = workers;
    this.unusableFiles = unusableFiles;
  }

  public RecordCap getCap() {
    return cap;
  }

  public void setCap(RecordCap cap) {
    this.cap = cap;
  }

  public long getFreeRecords(WorkerState worker) {
    MachineLedger machine = worker.getMachine();
    return isAccounted(machine) ? cap.storedRecords() - machine.getChargedRecords() : 0;
  }

  public boolean canStore(WorkerState worker, long cappedRecords) {
    return worker.isUsable() && hasCapacity(worker, cappedRecords);
  }

  private boolean hasCapacity(WorkerState worker, long cappedRecords) {
    return !worker.getDiskFault().failing()
        && context.getTimeMillis() >= worker.disk.getUnwritableUntilMillis()
        && (cappedRecords == 0 || getFreeRecords(worker) >= cappedRecords);
  }

  public boolean canBuffer(WorkerState worker, long recordCount) {
    return worker.getMachine().getBufferedRecords() + recordCount <= cap.bufferedRecords()
        && (context.assignment.maxInputFraction() >= 1
            || worker.getMachine().areBufferedRecordsKnown());
  }

  /**
   * Returns whether a task that reads {@code cappedInputRecords} may prefetch into its machine's
   * free share for blocks. A task that reads more than a machine stores would otherwise wait for
   * hundreds of small requests. On a small cluster one share is so much of the total that the
   * output might not fit without it.
   */
  public boolean canExtendPrefetch(long cappedInputRecords) {
    return prefetchExtensible
        && cappedInputRecords > cap.storedRecords()
        && cap.bufferedRecords() < 4 * MAX_PREFETCH_RECORDS
        && hasSpareMachines();
  }

  /** Returns the records that an attempt on {@code worker} can get, with one block left free. */
  public long getPrefetchRecords(WorkerState worker) {
    return Math.clamp(getFreeRecords(worker) - cap.blockRecords(), 0, MAX_PREFETCH_RECORDS);
  }

  /** Returns the prefetch records of {@code worker} relative to those of an empty machine. */
  public double getPrefetchShare(WorkerState worker) {
    return (double) getPrefetchRecords(worker)
        / (double) Math.clamp(cap.storedRecords() - cap.blockRecords(), 1, MAX_PREFETCH_RECORDS);
  }

  public void disablePrefetchExtension() {
    prefetchExtensible = false;
  }

  /** Returns false for a machine whose record count is unknown, which counts as full. */
  public boolean isAccounted(MachineLedger machine) {
    return context.assignment.maxInputFraction() >= 1 || machine.areStoredRecordsKnown();
  }

  boolean isFull(WorkerState worker) {
    return getFreeRecords(worker) < cap.blockRecords();
  }

  /** Returns whether the cap excludes a worker that could otherwise store a block. */
  public boolean isAtCap() {
    return workers.getRing().stream().anyMatch(worker -> canStore(worker, 0) && isFull(worker));
  }

  @Nullable WorkerState findEmptiestWorker() {
    return workers.getRing().stream()
        .filter(worker -> canStore(worker, 1))
        .max(Comparator.comparingLong(this::getFreeRecords))
        .orElse(null);
  }

  public boolean canWriteLocally(WorkerState writer, long cappedRecords) {
    return canStore(writer, cappedRecords) && hasDiskSpace(writer) && !writer.isDegraded();
  }

  /**
   * Returns the first healthy workers after {@code writer} that are on distinct machines, and
   * outside its rack if there are several.
   */
  public List<WorkerState> listSuccessors(WorkerState writer) {
    List<WorkerState> ring = workers.getRing();
    List<Replica> firstReplica = List.of(new Replica(writer, Replica.State.PRESENT, 0));
    List<MachineLedger> machines = new ArrayList<>(List.of(writer.getMachine()));
    List<WorkerState> successors = new ArrayList<>(SCATTER_WIDTH);
    for (int step = 1;
        step < Math.min(ring.size(), MAX_SUCCESSOR_DISTANCE) && successors.size() < SCATTER_WIDTH;
        step++) {
      WorkerState worker = ring.get((writer.getRingIndex() + step) % ring.size());
      if (canStore(worker, 0)
          && !machines.contains(worker.getMachine())
          && getPenalty(writer, worker, firstReplica) == 0) {
        machines.add(worker.getMachine());
        successors.add(worker);
      }
    }
    return successors;
  }

  /** Returns {@code writer} if it can store a new block, or else the least loaded worker. */
  public @Nullable WorkerState chooseFirstWorker(WorkerState writer, long cappedRecords) {
    return canWriteLocally(writer, cappedRecords)
        ? writer
        : chooseOverflowWorker(writer, List.of(), cappedRecords, _ -> true);
  }

  /** Returns a worker on a machine without a replica of {@code block}, if one has capacity. */
  @Nullable WorkerState chooseReplicaWorker(Block block) {
    WorkerState origin = block.getHolders().getFirst();
    Predicate<WorkerState> filter = candidate -> isEligible(candidate, block);
    WorkerState worker =
        chooseWorker(origin, block.replicas, block.getCappedRecords(), SCATTER_WIDTH, filter);
    if (worker != null && getFreeRecords(worker) < cap.storedRecords() / 2) {
      return chooseOverflowWorker(origin, block.replicas, block.getCappedRecords(), filter);
    }
    return worker;
  }

  /**
   * Keeps what a worker that this driver has never listed leaves of its machine's cap for the
   * blocks that have a single holder.
   */
  public void avoidUnaccountedMachines() {
    avoidingUnaccountedMachines = true;
  }

  /**
   * Returns whether the machine of {@code worker} is avoided for a worker that was never listed.
   */
  public boolean isMachineAvoided(WorkerState worker) {
    return avoidingUnaccountedMachines
        && context.assignment.maxInputFraction() < 1
        && !worker.getMachine().isListed();
  }

  private boolean isEligible(WorkerState worker, Block block) {
    return !isMachineAvoided(worker)
        || block.getCappedRecords() == 0
        || block.getHolders().stream()
                .filter(holder -> !holder.isLost() && !holder.getDiskFault().failing())
                .map(WorkerState::getMachine)
                .distinct()
                .count()
            < ReplicaCounts.MIN_DURABLE_REPLICAS;
  }

  /** Returns a degraded worker for the third replica of {@code block}, if one has capacity. */
  @Nullable WorkerState chooseFallbackWorker(Block block) {
    return workers.getRing().stream()
        .filter(worker -> worker.isFallbackTarget() && worker.isReady())
        .filter(
            worker -> hasCapacity(worker, block.getCappedRecords()) && isEligible(worker, block))
        .filter(worker -> !sharesMachine(worker, block.replicas))
        .findFirst()
        .orElse(null);
  }

  /**
   * Fills the successors of {@code origin} one after another while much of a large cluster is
   * empty, so that consecutive blocks reuse a connection. Otherwise even filling keeps free
   * capacity on enough distinct machines.
   */
  private @Nullable WorkerState chooseOverflowWorker(
      WorkerState origin,
      List<Replica> replicas,
      long cappedRecords,
      Predicate<WorkerState> filter) {
    List<WorkerState> ring = workers.getRing();
    if (cappedRecords > 0 && hasSpareMachines()) {
      for (int step = 1; step < ring.size(); step++) {
        WorkerState worker = ring.get((origin.getRingIndex() + step) % ring.size());
        if (getFreeRecords(worker) >= Math.max(cappedRecords, cap.blockRecords())
            && canStore(worker, cappedRecords)
            && filter.test(worker)
            && hasDiskSpace(worker)
            && !worker.isStoringSlowly(context.getTimeMillis())
            && workers.isReachable(origin, worker)
            && !sharesMachine(worker, replicas)
            && !isOnlyRack(worker, replicas)) {
          return worker;
        }
      }
    }
    return chooseWorker(origin, replicas, cappedRecords, Integer.MAX_VALUE, filter);
  }

  /**
   * Returns whether some peers need a handshake, and a third of its workers are at most half full.
   */
  public boolean hasSpareMachines() {
    return workers.getUpMachineCount() > NetworkModel.CONNECTED_PEER_COUNT
        && workers.countSpareWorkers(Math.ceilDiv(cap.storedRecords(), 2))
            >= workers.getRing().size() / 3;
  }

  private @Nullable WorkerState chooseWorker(
      WorkerState origin,
      List<Replica> replicas,
      long cappedRecords,
      int maxCandidateCount,
      Predicate<WorkerState> filter) {
    List<WorkerState> ring = workers.getRing();
    WorkerState best = null;
    int bestPenalty = Integer.MAX_VALUE;
    int candidateCount = 0;
    for (int step = 1; step <= ring.size() && candidateCount < maxCandidateCount; step++) {
      WorkerState worker = ring.get((origin.getRingIndex() + step) % ring.size());
      if (!canStore(worker, cappedRecords)
          || sharesMachine(worker, replicas)
          || !filter.test(worker)) {
        continue;
      }
      int penalty = getPenalty(origin, worker, replicas);
      candidateCount += penalty == 0 ? 1 : 0;
      if (best == null
          || penalty < bestPenalty
          || (penalty == bestPenalty && isEmptier(worker, best))) {
        best = worker;
        bestPenalty = penalty;
      }
    }
    return best;
  }

  private static boolean hasDiskSpace(WorkerState worker) {
    return !worker.disk.isFailing() && !worker.disk.isFull();
  }

  private int getPenalty(WorkerState origin, WorkerState worker, List<Replica> replicas) {
    if (!workers.isReachable(origin, worker)) {
      return UNREACHABLE_PENALTY;
    }
    if (!hasDiskSpace(worker)) {
      return worker.disk.isFull() ? FULL_DISK_PENALTY : FAILING_DISK_PENALTY;
    }
    return (worker.isStoringSlowly(context.getTimeMillis()) ? SLOW_PENALTY : 0)
        + (worker.isOverloaded() ? OVERLOAD_PENALTY : 0)
        + (workers.hasSeveralRacks() && isOnlyRack(worker, replicas) ? SAME_RACK_PENALTY : 0);
  }

  /** Compares workers with equal penalties. Failing disks are retried in turn. */
  private boolean isEmptier(WorkerState worker, WorkerState other) {
    if (worker.disk.isFull()) {
      return worker.disk.estimateFreeBytes() > other.disk.estimateFreeBytes();
    }
    return worker.disk.isFailing()
        ? worker.disk.getUnwritableUntilMillis() < other.disk.getUnwritableUntilMillis()
        : getFreeRecords(worker) > getFreeRecords(other);
  }

  static boolean sharesMachine(WorkerState worker, List<Replica> replicas) {
    for (Replica replica : replicas) {
      if (replica.worker.equals(worker)
          || (replica.worker.getMachine().equals(worker.getMachine())
              && replica.worker.isRetainingReplicas())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a replica on {@code worker} would leave all replicas in one rack. */
  private static boolean isOnlyRack(WorkerState worker, List<Replica> replicas) {
    String rack = worker.getInfo().rack();
    for (Replica replica : replicas) {
      if (replica.state != Replica.State.DELETING
          && replica.worker.isRetainingReplicas()
          && !replica.worker.getInfo().rack().equals(rack)) {
        return false;
      }
    }
    return !rack.isEmpty() && !replicas.isEmpty();
  }

  /** Reports why no worker can store a block. */
  public void reportShortage() {
    long now = context.getTimeMillis();
    if (workers.getRing().stream()
        .anyMatch(worker -> now < worker.disk.getUnwritableUntilMillis())) {
      context.reportWait(ErrorCode.INSUFFICIENT_DISK, "workers with free disk space");
    } else if (cap.storedRecords() < RecordCap.UNLIMITED.storedRecords()
        && unusableFiles.hasQuarantinedFiles()) {
      context.reportOperatorWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "'winnow cluster purge-quarantine', because quarantined files count against its input"
              + " fraction of "
              + context.assignment.maxInputFraction());
    } else {
      context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "enough machines to store replicas at input fraction "
              + context.assignment.maxInputFraction()
              + "; "
              + workers.getUpMachineCount()
              + " are up");
    }
  }
}
