package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.GrantTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.output.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker for an attempt, by load, locality and health.
 *
 * <p>A task compares only the holders of its input and the least loaded workers, which a heap
 * provides. So a pass over T tasks and W workers takes O(W + T log W).
 */
final class WorkerSelector {
  /** A second attempt per core waits in the worker's queue, so no core waits for the driver. */
  private static final int MAX_ATTEMPTS_PER_SLOT = 2;

  /** The driver's messages to this many workers load its host like one attempt. */
  private static final int WORKERS_PER_DRIVER_SLOT = 100;

  /**
   * A digest keeps about 3 cores busy. On twice as many, it delays the worker's other tasks by half
   * the time that it would take after them.
   */
  private static final int MIN_BACKGROUND_SLOT_COUNT = 6;

  private static final int COMPARED_WORKER_COUNT = 4;

  /**
   * A late heartbeat counts against a worker once it has lasted this share of the time to move a
   * task's input.
   */
  private static final int SUSPECT_GRACE_DIVISOR = 16;

  private static final double MAX_SLOWDOWN = 3;
  private static final long SLOW_WORKER_RETRY_MILLIS = 30_000;

  /** The cost of waiting for one task, to which the other costs are relative. */
  private static final double BUSY_COST = 2;

  /** A critical task prefers a fast worker to one that is sampled as idle or has connections. */
  private static final double CRITICAL_SLOWDOWN_WEIGHT = 2;

  /**
   * A large load gives each core 8 grants. Their copies and a merge delay each other by as much.
   */
  private static final double BACKLOG_COST_PER_GRANT = 1.0 / 8;

  private static final long MIN_LONG_DIGEST_BYTES = 64 << 20;
  private static final double MIN_HELD_INPUT_SHARE = 0.75;

  /** With a lower mean replica count, most of an input has no second replica. */
  private static final double MAX_ONLY_HOLDER_REPLICAS = 1.5;

  private static final double HOST_SLOT_COST = 0.6;
  private static final double IDLE_BONUS = 0.4;
  private static final double EMPTY_BONUS = 1;
  private static final double CONNECTED_BONUS = 0.5;

  /** A task whose input has this many holders returns to the worker that has connected to them. */
  private static final int MIN_FAN_IN = 5;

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
  private final GrantTable grants;
  private final WorkerMap<WorkerLoad> loads;

  /** The position of a task in its round, at which later rounds read from the same workers. */
  private record TaskPosition(int index, boolean readsShuffle) {
    TaskPosition(Task task) {
      this(task.index, task.readsShuffle);
    }
  }

  private final Map<TaskPosition, WorkerState> connectedWorkers = new HashMap<>();

  /** A free worker, and its load when it entered the heap. */
  private record Candidate(
      WorkerState worker, int usedSlotCount, double freeShare, double cost, int tieBreaker)
      implements Comparable<Candidate> {
    @Override
    public int compareTo(Candidate other) {
      return cost == other.cost
          ? Integer.compare(tieBreaker, other.tieBreaker)
          : Double.compare(cost, other.cost);
    }
  }

  // Computed on demand, and valid for one pass.
  private final Map<Boolean, Queue<Candidate>> freeCandidatesByPreference = new HashMap<>();
  private @Nullable List<WorkerState> idleCandidates;
  private @Nullable Task locatedTask;
  private @Nullable Set<String> sampledIdleIds;
  private Map<WorkerState, Long> locatedBytes = Map.of();

  WorkerSelector(
      DriverContext context, WorkerTable workers, JobStorage storage, WorkerMap<WorkerLoad> loads) {
    this.loads = loads;
    this.context = context;
    this.workers = workers;
    placement = storage.placement;
    grants = storage.grants;
  }

  /** Discards what was derived from the earlier state of workers and blocks. */
  void startPass() {
    sampledIdleIds = null;
    freeCandidatesByPreference.clear();
    idleCandidates = null;
    locatedTask = null;
  }

  private Map<WorkerState, Long> getLocalBytes(Task task) {
    if (!task.equals(locatedTask)) {
      locatedTask = task;
      locatedBytes = task.getLocalBytes();
    }
    return locatedBytes;
  }

  /**
   * Returns false if {@code worker} needs remote input and has a broken path to one of its holders.
   */
  private boolean reachesInput(Task task, WorkerState worker) {
    return !workers.hasBrokenPaths()
        || getLocalBytes(task).getOrDefault(worker, 0L) >= task.getWorkBytes()
        || getLocalBytes(task).keySet().stream()
            .allMatch(holder -> workers.isReachable(worker, holder));
  }

  private boolean isIdle(WorkerState worker) {
    if (sampledIdleIds == null) {
      sampledIdleIds = new HashSet<>(context.environment.getClusterView().idleWorkerIds());
    }
    return loads
        .getValue(worker)
        .isIdle(
            sampledIdleIds.contains(worker.getInfo().id()),
            workers.getRing().size(),
            context.getTimeMillis());
  }

  boolean isWideStage(Task task) {
    return 2 * task.stage.tasks.size() > workers.getRing().size();
  }

  /**
   * Returns whether {@code task} is part of a wide stage and the writer of its input cannot run it.
   */
  boolean isDisplaced(Task task) {
    WorkerState writer = workers.findByIndex(task.inputLocalityGroup);
    return isWideStage(task)
        && (writer == null || !writer.isUsable() || isAvoided(writer, task.getWorkBytes()));
  }

  /**
   * Returns whether a task with {@code localBytes} of input on {@code worker} should run elsewhere.
   */
  boolean isSuspect(WorkerState worker, long localBytes) {
    return worker.isDegraded()
        || (!worker.isHealthy()
            && context.getTimeMillis() - worker.getLastHealthyMillis()
                >= workers.estimateTransferMillis(worker, localBytes) / SUSPECT_GRACE_DIVISOR);
  }

  /**
   * Returns the writer of the input of {@code task}, or the first holder of its parts, if it still
   * holds that input and can start an attempt, and all current attempts read the input remotely.
   */
  @Nullable WorkerState findFreeWriter(Task task) {
    WorkerState writer =
        task.getRequiredWorkers().isEmpty()
            ? workers.findByIndex(task.inputLocalityGroup)
            : task.getRequiredWorkers().getFirst();
    if (writer == null
        || !writer.isReady()
        || !(writer.isDegraded() || (writer.isUsable() && writer.isHealthy()))
        || loads.getValue(writer).usedSlotCount >= writer.getInfo().slotCount()
        || task.attempts.stream().anyMatch(attempt -> attempt.worker.equals(writer))
        || task.isExcluded(writer)
        || !hasResources(task, writer)) {
      return null;
    }
    if (task.writerHoldsNoInput
        || task.attempts.stream().anyMatch(attempt -> attempt.readsLocally)) {
      return null;
    }
    task.writerHoldsNoInput = !holdsInput(task, writer);
    return task.writerHoldsNoInput ? null : writer;
  }

  boolean holdsInput(Task task, WorkerState worker) {
    return getLocalBytes(task).getOrDefault(worker, 0L)
        >= MIN_HELD_INPUT_SHARE * task.getWorkBytes();
  }

  /** Returns the workers that hold most of the input, in an order that all tasks share. */
  List<WorkerState> listInputHolders(Task task) {
    return getLocalBytes(task).keySet().stream()
        .filter(worker -> holdsInput(task, worker))
        .sorted(Comparator.comparingInt(worker -> worker.index))
        .toList();
  }

  private boolean hasResources(Task task, WorkerState worker) {
    Task.Resources resources = task.getResources(placement.getCap());
    return resources.fitsWorker(worker.getInfo())
        && placement.canBuffer(worker, resources.bufferedRecords());
  }

  private List<WorkerState> getCandidates(Task task) {
    return task.getRequiredWorkers().isEmpty() ? workers.getRing() : task.getRequiredWorkers();
  }

  private boolean isEligible(Task task, WorkerState worker) {
    // Parts on a draining worker's own disk can be read nowhere else.
    return (task.getRequiredWorkers().contains(worker) ? worker.isResponsive() : worker.isUsable())
        && !task.isExcluded(worker)
        && task.getResources(placement.getCap()).fitsWorker(worker.getInfo());
  }

  /**
   * Returns whether any worker can be expected to run {@code task}, now or after its other
   * attempts. One whose disk fails is tried as a last choice, but counts only for its own parts.
   */
  boolean hasEligibleWorker(Task task) {
    return getCandidates(task).stream()
        .filter(worker -> !worker.getDiskFault().failing() || !task.getRequiredWorkers().isEmpty())
        .anyMatch(worker -> isEligible(task, worker));
  }

  private boolean hasFreeSlot(WorkerState worker) {
    return loads.getValue(worker).usedSlotCount
            < MAX_ATTEMPTS_PER_SLOT * worker.getInfo().slotCount()
        && context.getTimeMillis() >= loads.getValue(worker).busyUntilMillis;
  }

  /** Returns whether only the job's other attempts keep {@code task} from {@code worker}. */
  boolean isFull(Task task, WorkerState worker) {
    return loads.getValue(worker).usedSlotCount
            >= MAX_ATTEMPTS_PER_SLOT * worker.getInfo().slotCount()
        && isEligible(task, worker)
        && (!task.getRequiredWorkers().isEmpty() || !isAvoided(worker, task.getWorkBytes()));
  }

  boolean canStartLocally(Task task, WorkerState holder) {
    return canLaunch(task, holder) && !isAvoided(holder, task.getWorkBytes());
  }

  private boolean hasFreeCore(WorkerState worker) {
    return loads.getValue(worker).usedSlotCount < worker.getInfo().slotCount();
  }

  /** Returns the best workers on which {@code task} would not queue behind its own job. */
  List<WorkerState> findWorkersWithFreeCore(Task task) {
    return findFreeWorkers(task, false).stream().filter(this::hasFreeCore).toList();
  }

  /** Returns the window that limits {@code task} on {@code worker}, if that lacks its parts. */
  @Nullable RemoteLoadWindow findRemoteLoadWindow(Task task, WorkerState worker) {
    List<WorkerState> holders = task.getRequiredWorkers();
    return holders.isEmpty() || holders.contains(worker) ? null : getRemoteLoadWindow(holders);
  }

  RemoteLoadWindow getRemoteLoadWindow(List<WorkerState> holders) {
    return loads.getValue(holders.getFirst()).remoteLoads;
  }

  boolean canLaunch(Task task, WorkerState worker) {
    RemoteLoadWindow window = findRemoteLoadWindow(task, worker);
    if (!hasFreeSlot(worker)
        || (window != null && !window.hasRoom())
        || !isEligible(task, worker)
        || !placement.canBuffer(worker, task.getResources(placement.getCap()).bufferedRecords())) {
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
   * Returns the best workers that can start {@code task} now. Suspect and very slow workers are
   * included only if {@code allowSuspect} is set and they are the majority, as in an overloaded
   * cluster.
   */
  List<WorkerState> findFreeWorkers(Task task, boolean allowSuspect) {
    if (task.getRequiredWorkers().isEmpty()) {
      List<WorkerState> freeWorkers = findLeastLoadedWorkers(task);
      if (!freeWorkers.isEmpty()) {
        addPreferredWorkers(task, freeWorkers);
      }
      if (!freeWorkers.isEmpty() || !allowSuspect) {
        return freeWorkers;
      }
    }
    return scanWorkers(task, allowSuspect);
  }

  private List<WorkerState> findLeastLoadedWorkers(Task task) {
    boolean emptyPreferred = prefersEmptyMachine(task);
    Queue<Candidate> freeCandidates =
        freeCandidatesByPreference.computeIfAbsent(
            emptyPreferred,
            _ ->
                new PriorityQueue<>(
                    workers.getRing().stream()
                        .filter(
                            worker ->
                                worker.isUsable() && hasFreeSlot(worker) && !isAvoided(worker, 0))
                        .map(worker -> createCandidate(worker, emptyPreferred))
                        .toList()));
    List<WorkerState> freeWorkers = new ArrayList<>();
    List<Candidate> removedCandidates = new ArrayList<>();
    while (freeWorkers.size() < COMPARED_WORKER_COUNT && !freeCandidates.isEmpty()) {
      Candidate candidate = freeCandidates.remove();
      WorkerState worker = candidate.worker();
      if (candidate.usedSlotCount() == loads.getValue(worker).usedSlotCount
          && (!emptyPreferred || candidate.freeShare() == placement.getFreeShare(worker))) {
        removedCandidates.add(candidate);
        if (canLaunch(task, worker) && reachesInput(task, worker)) {
          freeWorkers.add(worker);
        }
      } else if (hasFreeSlot(worker)) {
        freeCandidates.add(createCandidate(worker, emptyPreferred));
      }
    }
    freeCandidates.addAll(removedCandidates);
    return freeWorkers;
  }

  /**
   * Returns whether {@code task} would fill its machine's share, with prefetched or loaded records.
   */
  private boolean prefersEmptyMachine(Task task) {
    return placement.canExtendPrefetch(task.cappedInputRecords)
        || (task.stage.durable && placement.fillsShare(task.estimateOutputRecords()));
  }

  private Candidate createCandidate(WorkerState worker, boolean emptyPreferred) {
    double freeShare = emptyPreferred ? placement.getFreeShare(worker) : 0;
    return new Candidate(
        worker,
        loads.getValue(worker).usedSlotCount,
        freeShare,
        getLoadCost(worker, false) - EMPTY_BONUS * freeShare,
        context.random.nextInt());
  }

  /** Adds the free workers that hold input of {@code task}, or have connections to its holders. */
  private void addPreferredWorkers(Task task, List<WorkerState> freeWorkers) {

    Map<WorkerState, Long> localBytes = getLocalBytes(task);
    Stream.concat(localBytes.keySet().stream(), Stream.ofNullable(findConnectedWorker(task)))
        .filter(
            worker ->
                canLaunch(task, worker) && !isAvoided(worker, localBytes.getOrDefault(worker, 0L)))
        .forEach(freeWorkers::add);
  }

  private @Nullable WorkerState findConnectedWorker(Task task) {
    return task.sourceReader != null
        ? task.sourceReader
        : connectedWorkers.get(new TaskPosition(task));
  }

  private List<WorkerState> scanWorkers(Task task, boolean allowSuspect) {
    List<WorkerState> freeWorkers = new ArrayList<>();

    int healthySurplus = 0;
    for (WorkerState worker : getCandidates(task)) {
      if (isEligible(task, worker)) {
        healthySurplus += isAvoided(worker, 0) ? -1 : 1;
      }
      if (canLaunch(task, worker)) {
        freeWorkers.add(worker);
      }
    }
    if (!allowSuspect || healthySurplus >= 0) {
      freeWorkers.removeIf(worker -> isAvoided(worker, 0));
    }
    return freeWorkers;
  }

  private boolean isAvoided(WorkerState worker, long localBytes) {
    // A slow holder scans faster than it sends, and others take what it does not get to.
    return isSuspect(worker, localBytes)
        || (localBytes < WorkStealing.MIN_TASK_BYTES && isSlow(worker));
  }

  private boolean isSlow(WorkerState worker) {
    return loads.getValue(worker).getSlowdown() > MAX_SLOWDOWN
        && context.getTimeMillis() - loads.getValue(worker).lastLaunchMillis
            < SLOW_WORKER_RETRY_MILLIS;
  }

  /** Returns the healthy workers that can start {@code task} and have no work of any job. */
  List<WorkerState> findIdleWorkers(Task task) {
    List<WorkerState> holders = task.getRequiredWorkers();
    if (holders.isEmpty()) {
      return findIdleRemoteReaders(task);
    }
    List<WorkerState> idleHolders = selectIdleWorkers(task, holders);
    // A remote reader cannot be expected to overtake an attempt that is younger than the transfer.
    return idleHolders.isEmpty()
            && task.canReadRemotely()
            && task.attempts.stream()
                .allMatch(
                    attempt ->
                        context.getTimeMillis() - attempt.launchMillis
                            > workers.estimateTransferMillis(attempt.worker, task.getWorkBytes()))
        ? findIdleRemoteReaders(task)
        : idleHolders;
  }

  /** Like {@link #findIdleWorkers}, whether or not they see the input. */
  List<WorkerState> findIdleRemoteReaders(Task task) {
    if (idleCandidates == null) {
      idleCandidates = workers.getRing().stream().filter(this::isIdle).toList();
    }
    return selectIdleWorkers(task, idleCandidates);
  }

  private List<WorkerState> selectIdleWorkers(Task task, List<WorkerState> candidates) {
    List<WorkerState> idleWorkers = new ArrayList<>();
    long now = context.getTimeMillis();
    for (WorkerState worker : candidates) {
      if (isIdle(worker)
          && now >= loads.getValue(worker).reservedUntilMillis
          && worker.isHealthy()
          && !isSlow(worker)
          && !placement.isMachineAvoided(worker)
          && hasFreeCore(worker)
          && reachesInput(task, worker)
          && canLaunch(task, worker)) {
        idleWorkers.add(worker);
      }
    }
    return idleWorkers;
  }

  /** Returns the idle workers or, if there is none, the busy ones that have many cores. */
  List<WorkerState> findBackgroundWorkers(Task task) {
    List<WorkerState> idleWorkers = findIdleWorkers(task);
    return !idleWorkers.isEmpty()
        ? idleWorkers
        : (task.getRequiredWorkers().isEmpty()
                ? findLeastLoadedWorkers(task)
                : scanWorkers(task, false))
            .stream()
                .filter(worker -> worker.getInfo().slotCount() >= MIN_BACKGROUND_SLOT_COUNT)
                .toList();
  }

  /** Returns the best of {@code candidates}, which is not empty. Ties are broken at random. */
  WorkerState chooseWorker(Task task, List<WorkerState> candidates) {
    Map<WorkerState, Long> localBytes = getLocalBytes(task);
    double workBytes = (double) Math.max(MIN_LOCALITY_BYTES, task.getWorkBytes());

    boolean wideStage = isWideStage(task);
    double localityBonus =
        1
            + Math.min(
                BUSY_COST,
                workers.estimateTransferMillis(candidates.getFirst(), task.getWorkBytes())
                    / SLOW_TRANSFER_MILLIS);
    boolean wideFanIn =
        localBytes.size() >= MIN_FAN_IN
            && workers.getRing().size() > NetworkModel.CONNECTED_PEER_COUNT;
    WorkerState connected =
        wideFanIn || task.sourceReader != null ? findConnectedWorker(task) : null;
    double emptyBonus = prefersEmptyMachine(task) ? EMPTY_BONUS : 0;
    // The job waits for a result's digest as for a critical task.
    boolean longDigest = !task.stage.writesBlocks && task.getWorkBytes() >= MIN_LONG_DIGEST_BYTES;
    double slowdownWeight = task.critical || longDigest ? CRITICAL_SLOWDOWN_WEIGHT : 0;
    Map<String, Integer> slotCountsByHost = countUsedSlotsByHost(task.getRequiredWorkers());
    int start = context.random.nextInt(candidates.size());
    WorkerState best = candidates.get(start);
    double bestCost = Double.POSITIVE_INFINITY;
    for (int step = 0; step < candidates.size(); step++) {
      WorkerState worker = candidates.get((start + step) % candidates.size());
      double cost =
          getLoadCost(worker, wideStage)
              - (isOnlyHolder(task, worker) ? getSlowdownCost(worker, wideStage) : 0)
              + slowdownWeight * (loads.getValue(worker).getSlowdown() + getBacklogCost(worker))
              - emptyBonus * placement.getFreeShare(worker)
              - (worker.equals(connected) ? CONNECTED_BONUS : 0)
              + FAILED_COST
                  * (Collections.frequency(task.getFailedWorkers(), worker)
                      + (placement.isMachineAvoided(worker) ? 1 : 0)
                      + (mayNotReachStore(task, worker) ? 1 : 0)
                      + (reachesInput(task, worker) ? 0 : 1));
      if (slotCountsByHost.size() > 1) {
        cost += HOST_SLOT_COST * slotCountsByHost.getOrDefault(worker.getInfo().getHostName(), 0);
      }
      if (localBytes.containsKey(worker)) {
        cost -= localityBonus * localBytes.getOrDefault(worker, 0L) / workBytes;
        cost -= wideStage && worker.index == task.inputLocalityGroup ? WRITER_BONUS : 0;
      }
      if (cost < bestCost) {
        best = worker;
        bestCost = cost;
      }
    }
    // The copies of a first round's input may not exist yet, so its fan-in can still grow.
    if (localBytes.size() > 1 && workers.getRing().size() > NetworkModel.CONNECTED_PEER_COUNT) {
      connectedWorkers.put(new TaskPosition(task), best);
    }
    return best;
  }

  /** Returns whether a long scan on any other worker would wait for {@code worker} as well. */
  private boolean isOnlyHolder(Task task, WorkerState worker) {
    Map<WorkerState, Long> localBytes = getLocalBytes(task);
    return task.getWorkBytes() >= WorkStealing.MIN_TASK_BYTES
        && holdsInput(task, worker)
        && localBytes.values().stream().mapToLong(Long::longValue).sum()
            < MAX_ONLY_HOLDER_REPLICAS * task.getWorkBytes();
  }

  /** Workers with one host name share its cores. Returns no entry if no two {@code holders} do. */
  private Map<String, Integer> countUsedSlotsByHost(List<WorkerState> holders) {
    Map<String, Integer> slotCounts = new HashMap<>();
    for (WorkerState holder : holders) {
      slotCounts.merge(
          holder.getInfo().getHostName(), loads.getValue(holder).usedSlotCount, Integer::sum);
    }
    return slotCounts.size() < holders.size() ? slotCounts : Map.of();
  }

  /**
   * Returns whether a remote attempt would read from a healthy worker that sends slowly, and has
   * yet to send the copies of that input. The job waits for those, which need the same link.
   */
  boolean isInputAwaitingCopies(Task task) {
    return task.getWorkBytes() >= WorkStealing.MIN_TASK_BYTES
        && task.getRequiredWorkers().isEmpty()
        && getLocalBytes(task).keySet().stream()
            .anyMatch(
                holder ->
                    holder.isHealthy()
                        && loads.getValue(holder).remoteLoads.isClosed()
                        && grants.countCopyingGrants(holder) > 0
                        && isOnlyHolder(task, holder));
  }

  /** Returns whether an attempt that uses an external store is slow or failed in the same rack. */
  private static boolean mayNotReachStore(Task task, WorkerState worker) {
    return task.launched
        && task.getStoreTimeoutMillis() > 0
        && (task.hasFailedInRack(worker)
            || task.attempts.stream().anyMatch(attempt -> attempt.worker.sharesRack(worker)));
  }

  /** The copies that a worker still sends slow its tasks. */
  private double getBacklogCost(WorkerState worker) {
    return BACKLOG_COST_PER_GRANT
        * grants.countCopyingGrants(worker)
        / worker.getInfo().slotCount();
  }

  private double getLoadCost(WorkerState worker, boolean wideStage) {
    int driverLoad =
        worker.getInfo().id().equals(context.environment.getHost().id())
            ? Math.min(MAX_ATTEMPTS_PER_SLOT, workers.getRing().size() / WORKERS_PER_DRIVER_SLOT)
            : 0;
    return BUSY_COST
            * (loads.getValue(worker).usedSlotCount + driverLoad)
            / worker.getInfo().slotCount()
        + getSlowdownCost(worker, wideStage)
        - (isIdle(worker) ? IDLE_BONUS : 0);
  }

  /** In a wide stage the alternative to a slow worker is a second task on another one. */
  private double getSlowdownCost(WorkerState worker, boolean wideStage) {
    double slowdown = loads.getValue(worker).getSlowdown();
    if (slowdown > 2) {
      return BUSY_COST * (slowdown - 1);
    }
    return wideStage ? 0 : slowdown - 1;
  }
}
