package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.NetworkModel;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.TargetCondition;
import com.bilwater.winnow.server.policy.Timeouts;
import com.bilwater.winnow.server.policy.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link ReplicaPlanner} each worker's condition and capacity under the input-fraction cap,
 * and chooses the least loaded of its candidates.
 */
public final class Placement {
  private static final int MAX_SUCCESSOR_COUNT = Topology.MACHINES_PER_CELL - 1;

  /** A smaller part of the largest block is not worth a file. */
  public static final int SMALL_BLOCK_DIVISOR = 4;

  /** About as many records as a reader's buffer holds. */
  private static final long MAX_PREFETCH_RECORDS = 1 << 18;

  /** The algorithms give a scan's reader about this part of a task's buffered records. */
  private static final int READER_SHARE_DIVISOR = 8;

  private static final int SMALL_PREFETCH_DIVISOR = 3;

  /** The next replica of a block, whose replicas on {@code holders} are expected to count. */
  private record Request(
      Topology topology,
      WorkerState origin,
      List<WorkerInfo> holders,
      long cappedRecords,
      Predicate<WorkerState> filter) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final UnusableFiles unusableFiles;
  private final ShareIssuer shares;
  private RecordCap cap = RecordCap.UNLIMITED;

  /** The largest buffer limit under which an earlier driver's attempts on a machine started. */
  private final Map<MachineLedger, Long> inheritedLimitsByMachine = new HashMap<>();

  private long inheritedBufferLimit;
  private boolean prefetchExtensible = true;
  private boolean limitsChanged;
  private boolean bufferShareReduced;
  private boolean avoidingUnaccountedMachines;
  private boolean zonesRequiredForAll = true;
  private boolean zonesRequiredForDurable;

  /** Whether the plan fits beside three input replicas, so that a lost third one is replaced. */
  boolean thirdReplicasAdmitted = true;

  Placement(
      DriverContext context, WorkerTable workers, UnusableFiles unusableFiles, ShareIssuer shares) {
    this.context = context;
    this.shares = shares;
    this.workers = workers;
    this.unusableFiles = unusableFiles;
    zonesRequiredForDurable = context.assignment.export() == null;
  }

  /** Records that the log has accepted the job, so that a stall can end its wait for a zone. */
  public void markAccepted() {
    context.markAccepted();
  }

  public boolean isAccepted() {
    return context.isAccepted();
  }

  public RecordCap getCap() {
    return cap;
  }

  public double getMaxInputFraction() {
    return context.assignment.maxInputFraction();
  }

  public void setCap(RecordCap cap) {
    this.cap = cap;
  }

  /** Returns what the reported blocks leave free on {@code worker}, which may admit less. */
  public long getFreeRecords(WorkerState worker) {
    return isAccounted(worker.getMachine()) ? shares.getFreeRecords(worker, cap) : 0;
  }

  /** Also subtracts what running attempts are expected to store there. */
  public long getUnplannedRecords(WorkerState worker) {
    return getFreeRecords(worker) - worker.disk.getPlannedRecords();
  }

  /**
   * Returns the share with which {@code worker} can admit {@code addedRecords} more, if the cap
   * allows that.
   */
  public CapShare issueShare(WorkerState worker, long addedRecords) {
    return shares.issueShare(
        worker,
        addedRecords,
        isAccounted(worker.getMachine()) ? cap.storedRecords() : 0,
        ShareIssuer.getBlockRecords(cap));
  }

  /**
   * Records that {@code worker} had no room for {@code recordCount} more records under {@code
   * share}.
   */
  void recordRefusal(WorkerState worker, CapShare share, long recordCount) {
    if (isAccounted(worker.getMachine()) && getFreeRecords(worker) >= recordCount) {
      shares.recordRefusal(worker, share, cap);
    }
  }

  public boolean canStore(WorkerState worker, long cappedRecords) {
    return worker.isUsable() && hasCapacity(worker, cappedRecords);
  }

  private boolean hasCapacity(WorkerState worker, long cappedRecords) {
    return !worker.getDiskFault().failing()
        && context.getTimeMillis() >= worker.disk.getUnwritableUntilMillis()
        && (cappedRecords == 0 || getFreeRecords(worker) >= cappedRecords);
  }

  /** Returns the most records that the tasks of one machine may buffer. */
  public long getBufferLimit() {
    return limitsChanged || bufferShareReduced
        ? cap.bufferedRecords()
        : Math.max(cap.bufferedRecords(), inheritedBufferLimit);
  }

  /**
   * Allows what an earlier driver has proven, whose attempts would otherwise fill their machines.
   */
  public void raiseInheritedBufferLimit(WorkerState worker, long recordCount) {
    inheritedLimitsByMachine.merge(worker.getMachine(), recordCount, Math::max);
    inheritedBufferLimit = Math.max(inheritedBufferLimit, recordCount);
  }

  public void clearInheritedBufferLimit() {
    inheritedBufferLimit = 0;
    inheritedLimitsByMachine.clear();
  }

  public boolean canBuffer(WorkerState worker, long recordCount) {
    return worker.getMachine().getBufferedRecords() + recordCount <= getBufferLimit()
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
    return cappedInputRecords > cap.storedRecords() && isPrefetchExtensible();
  }

  /**
   * Returns whether {@code recordCount} need over half a share, and such machines are plentiful.
   */
  public boolean fillsShare(long recordCount) {
    return recordCount > cap.storedRecords() / 2 && hasSpareMachines();
  }

  private boolean isPrefetchExtensible() {
    return prefetchExtensible
        && cap.bufferedRecords() < 4 * MAX_PREFETCH_RECORDS
        && hasSpareMachines();
  }

  /**
   * Returns the records that a task on {@code worker} may prefetch beyond its own limit. One that
   * could store all that it reads leaves most of the share to its output.
   */
  public long choosePrefetchRecords(WorkerState worker, long cappedInputRecords) {
    if (cappedInputRecords <= cap.bufferedRecords() / READER_SHARE_DIVISOR
        || !isPrefetchExtensible()) {
      return 0;
    }
    long freeRecords = getPrefetchRecords(worker);
    return canExtendPrefetch(cappedInputRecords)
        ? freeRecords
        : Math.min(cappedInputRecords, freeRecords / SMALL_PREFETCH_DIVISOR);
  }

  /**
   * Returns the records that an attempt on {@code worker} can get, with a small block left free.
   */
  private long getPrefetchRecords(WorkerState worker) {
    return Math.clamp(
        getUnplannedRecords(worker) - getSmallBlockRecords(), 0, MAX_PREFETCH_RECORDS);
  }

  /** Returns the part of the share of {@code worker} that is neither used nor planned. */
  public double getFreeShare(WorkerState worker) {
    return (double) Math.max(0, getUnplannedRecords(worker))
        / (double) Math.max(1, cap.storedRecords());
  }

  private long getSmallBlockRecords() {
    return Math.ceilDiv(cap.blockRecords(), SMALL_BLOCK_DIVISOR);
  }

  public void disablePrefetchExtension() {
    prefetchExtensible = false;
  }

  /** Returns false for a machine whose record count is unknown, which counts as full. */
  public boolean isAccounted(MachineLedger machine) {
    return context.assignment.maxInputFraction() >= 1
        || (machine.areStoredRecordsKnown() && !hasOversizedBuffers(machine));
  }

  /** A plan for fewer machines gives blocks a part of what the earlier plan's attempts buffer. */
  private boolean hasOversizedBuffers(MachineLedger machine) {
    return exceedsReducedBufferShare(machine)
        || (limitsChanged
            && inheritedLimitsByMachine.getOrDefault(machine, 0L) > cap.bufferedRecords());
  }

  /** Records that the cap gives blocks a part of what running attempts may still buffer. */
  public void recordReducedBufferShare() {
    bufferShareReduced = true;
  }

  /** Returns whether {@code machine} stores nothing until some of those attempts have ended. */
  public boolean exceedsReducedBufferShare(MachineLedger machine) {
    return bufferShareReduced
        && machine.getBufferedRecords() > cap.bufferedRecords() + cap.writeBufferRecords();
  }

  boolean isFull(WorkerState worker) {
    return getFreeRecords(worker) < cap.blockRecords();
  }

  /** Returns whether the cap excludes a worker that could otherwise store a block. */
  public boolean isAtCap() {
    return context.assignment.maxInputFraction() < 1
        && workers.getRing().stream().anyMatch(worker -> canStore(worker, 0) && isFull(worker));
  }

  @Nullable WorkerState findEmptiestWorker() {
    return workers.getRing().stream()
        .filter(worker -> canStore(worker, 1))
        .max(Comparator.comparingLong(this::getFreeRecords))
        .orElse(null);
  }

  /**
   * Returns whether {@code writer} may store a block itself. One with a slow link does so while it
   * is {@code loading}: the rounds can then start before the block has crossed that link.
   */
  public boolean canWriteLocally(WorkerState writer, long cappedRecords, boolean loading) {
    boolean eligible =
        writer.isUsable()
            ? !writer.isDegraded()
            : loading && writer.isReady() && !writer.getDiskFault().slow();
    return eligible && hasCapacity(writer, cappedRecords) && hasDiskSpace(writer);
  }

  /**
   * Returns the topology by which the replicas of {@code block} are counted. A durable block that
   * has a second zone never loses it to a move or a deletion.
   */
  Topology getTopology(Block block) {
    return (block.durable ? isSecondZoneDeferred(block) : !zonesRequiredForAll)
        ? workers.getTopology().withoutZones()
        : workers.getTopology();
  }

  /** Returns whether the durable {@code block} lacks a second zone, for which no commit waits. */
  boolean isSecondZoneDeferred(Block block) {
    return block.durable
        && !zonesRequiredForDurable
        && ReplicaPlanner.isConfinedToZone(workers.getTopology(), block.listConfirmedHolders());
  }

  /**
   * Stops requiring a second zone once the job has stalled: first for the blocks that can be
   * recomputed, and then for all blocks of an accepted job.
   */
  void relaxZonesIfStalled() {
    if (!workers.getTopology().hasSeveralZones()) {
      return;
    }
    if (zonesRequiredForAll && context.hasWaitedForCapacity(Timeouts.RELAXED_PLACEMENT_MILLIS)) {
      zonesRequiredForAll = false;
      context.logEvent(
          "lacks capacity, and no longer waits for recomputable blocks to reach a second zone");
    }
    if (zonesRequiredForDurable
        && isAccepted()
        && context.hasWaitedForCapacity(Timeouts.SINGLE_ZONE_MILLIS)) {
      zonesRequiredForDurable = false;
      context.logEvent("lacks capacity, and continues in one zone while no other has room");
    }
  }

  /**
   * Returns healthy workers on distinct machines, each of which gives a block of {@code writer} a
   * second replica in another zone and rack, if there are several.
   */
  private List<WorkerState> listSuccessors(WorkerState writer) {
    WorkerInfo info = writer.getInfo();
    Topology topology = workers.getTopology();
    return ReplicaPlanner.listTargets(
            topology,
            info,
            List.of(info),
            member -> {
              WorkerState worker = workers.getState(member);
              return canStore(worker, 0) && getCondition(writer, worker) == TargetCondition.HEALTHY;
            },
            MAX_SUCCESSOR_COUNT)
        .stream()
        .filter(target -> !ReplicaPlanner.isConfined(topology, List.of(info, target)))
        .map(workers::getState)
        .toList();
  }

  /**
   * Returns at most {@code maxCount} workers on distinct machines for the second replicas of {@code
   * recordCount} records on {@code holder}, which are in blocks of up to {@code blockRecords}.
   */
  public List<WorkerState> listCopyTargets(
      WorkerState holder, long recordCount, long blockRecords, int maxCount) {
    // A block that is small beside the cap probably fits in spite of the plans, so it stays in its
    // cell.
    ToLongFunction<WorkerState> room =
        blockRecords < getSmallBlockRecords() ? this::getFreeRecords : this::getUnplannedRecords;
    // A small cluster must fill evenly, or its last free capacity is on too few machines.
    long minRecords = blockRecords + (hasSpareMachines() ? 0 : cap.storedRecords() / 3);
    List<WorkerState> targets =
        listSuccessors(holder).stream()
            .filter(worker -> room.applyAsLong(worker) >= minRecords)
            .sorted(Comparator.comparingLong(this::getUnplannedRecords).reversed())
            .limit(maxCount)
            .collect(Collectors.toCollection(ArrayList::new));
    Topology topology = workers.getTopology();
    while (targets.size() < maxCount
        && targets.stream().mapToLong(room).sum() < Math.max(1, recordCount)) {
      WorkerState worker =
          chooseOverflowWorker(
              new Request(
                  topology,
                  holder,
                  List.of(holder.getInfo()),
                  blockRecords,
                  candidate ->
                      targets.stream()
                          .noneMatch(
                              target -> target.getMachine().equals(candidate.getMachine()))));
      if (worker == null
          || getUnplannedRecords(worker) < Math.max(1, blockRecords)
          || getCondition(holder, worker) != TargetCondition.HEALTHY
          || isMachineAvoided(worker)
          || ReplicaPlanner.isConfined(topology, List.of(holder.getInfo(), worker.getInfo()))) {
        break;
      }
      targets.add(worker);
    }
    return targets;
  }

  /** Returns {@code writer} if it can store a new block, or else the least loaded worker. */
  public @Nullable WorkerState chooseFirstWorker(WorkerState writer, long cappedRecords) {
    return canWriteLocally(writer, cappedRecords, false)
        ? writer
        : chooseOverflowWorker(writer, cappedRecords);
  }

  /**
   * Returns the worker for a block that does not fit on {@code writer}, which is the last choice.
   */
  public @Nullable WorkerState chooseOverflowWorker(WorkerState writer, long cappedRecords) {
    return chooseOverflowWorker(
        new Request(workers.getTopology(), writer, List.of(), cappedRecords, _ -> true));
  }

  /**
   * Returns a worker on a machine without a replica of {@code block}, if one has capacity.
   *
   * <p>A durable block gets a second zone if one is reachable and has room. Otherwise it gets its
   * {@code replicaCount} in one zone, if the log references it or no commit waits for a second.
   *
   * @param holders the workers whose replicas count or soon will
   * @param isBusy whether a worker has enough pending copies, so that the rest of its cell goes
   *     first
   */
  @Nullable WorkerState chooseReplicaWorker(
      Block block, List<WorkerInfo> holders, int replicaCount, Predicate<WorkerState> isBusy) {
    Topology topology = block.durable ? workers.getTopology() : getTopology(block);
    WorkerState worker = chooseReplicaWorker(block, topology, holders, isBusy);
    if (!block.durable || !topology.hasSeveralZones() || canReceiveCopy(worker, block)) {
      return worker;
    }
    Topology singleZone = topology.withoutZones();
    if ((!zonesRequiredForDurable || block.minReplicaCount > 0)
        && !ReplicaPlanner.isSpreadSufficient(singleZone, holders, replicaCount)) {
      return chooseReplicaWorker(block, singleZone, holders, isBusy);
    }
    return zonesRequiredForDurable ? worker : null;
  }

  private boolean canReceiveCopy(@Nullable WorkerState worker, Block block) {
    return worker != null
        && !worker.disk.isFull()
        && workers.isReachable(block.getHolders().getFirst(), worker);
  }

  private @Nullable WorkerState chooseReplicaWorker(
      Block block, Topology topology, List<WorkerInfo> holders, Predicate<WorkerState> isBusy) {
    Request request =
        new Request(
            topology,
            block.getHolders().getFirst(),
            holders,
            block.getCappedRecords(),
            worker -> isEligible(worker, block) && !sharesMachine(worker, block.replicas));
    List<WorkerState> candidates = listCandidates(request, _ -> true, 1);
    WorkerState worker =
        findEmptiest(candidates.stream().filter(isBusy.negate()))
            .filter(idle -> getUnplannedRecords(idle) >= cap.storedRecords() / 2)
            .or(() -> findEmptiest(candidates.stream()))
            .orElse(null);
    return worker != null && getUnplannedRecords(worker) < cap.storedRecords() / 2
        ? chooseOverflowWorker(request)
        : worker;
  }

  /**
   * Keeps what a worker that this driver has never listed leaves of its machine's cap for the
   * blocks that have a single holder.
   */
  public void avoidUnaccountedMachines() {
    avoidingUnaccountedMachines = true;
  }

  /**
   * Records that the job was planned again, so that earlier drivers divided the cap differently.
   */
  public void recordChangedLimits() {
    limitsChanged = true;
    avoidUnaccountedMachines();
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
   * Fills the nearest workers one after another while much of a large cluster is empty, so that
   * consecutive blocks reuse a connection. Otherwise even filling keeps free capacity on enough
   * distinct machines.
   */
  private @Nullable WorkerState chooseOverflowWorker(Request request) {
    if (request.cappedRecords() > 0 && hasSpareMachines()) {
      List<WorkerState> candidates =
          listCandidates(
              request,
              worker ->
                  getUnplannedRecords(worker) >= cap.blockRecords()
                      && getCondition(request.origin(), worker).compareTo(TargetCondition.SLOW) < 0,
              1);
      if (!candidates.isEmpty()) {
        return candidates.getFirst();
      }
    }
    return findEmptiest(listCandidates(request, _ -> true, Integer.MAX_VALUE).stream())
        .orElse(null);
  }

  /**
   * Returns whether some peers need a handshake, and a third of its workers are at most half full.
   */
  public boolean hasSpareMachines() {
    return workers.getUpMachineCount() > NetworkModel.CONNECTED_PEER_COUNT
        && workers.countSpareWorkers(Math.ceilDiv(cap.storedRecords(), 2))
            >= workers.getRing().size() / 3;
  }

  private Optional<WorkerState> findEmptiest(Stream<WorkerState> candidates) {
    return candidates.reduce((best, worker) -> isEmptier(worker, best) ? worker : best);
  }

  private List<WorkerState> listCandidates(
      Request request, Predicate<WorkerState> filter, int machineCount) {
    return ReplicaPlanner.listCandidates(
            request.topology(),
            request.origin().getInfo(),
            request.holders(),
            member -> {
              WorkerState worker = workers.getState(member);
              return canStore(worker, request.cappedRecords())
                      && filter.test(worker)
                      && request.filter().test(worker)
                  ? getCondition(request.origin(), worker)
                  : TargetCondition.INELIGIBLE;
            },
            machineCount)
        .stream()
        .map(workers::getState)
        .toList();
  }

  private static boolean hasDiskSpace(WorkerState worker) {
    return !worker.disk.isFailing() && !worker.disk.isFull();
  }

  private TargetCondition getCondition(WorkerState origin, WorkerState worker) {
    if (!workers.isReachable(origin, worker)) {
      return TargetCondition.UNREACHABLE;
    }
    if (!hasDiskSpace(worker)) {
      return worker.disk.isFull() ? TargetCondition.FULL_DISK : TargetCondition.FAILING_DISK;
    }
    if (worker.isStoringSlowly(context.getTimeMillis())) {
      return TargetCondition.SLOW;
    }
    return worker.isOverloaded() ? TargetCondition.OVERLOADED : TargetCondition.HEALTHY;
  }

  /** Compares workers in the same condition. Failing disks are retried in turn. */
  private boolean isEmptier(WorkerState worker, WorkerState other) {
    if (worker.disk.isFull()) {
      return worker.disk.estimateFreeBytes() > other.disk.estimateFreeBytes();
    }
    return worker.disk.isFailing()
        ? worker.disk.getUnwritableUntilMillis() < other.disk.getUnwritableUntilMillis()
        : getUnplannedRecords(worker) > getUnplannedRecords(other);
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

  /** Reports why no worker can store a block. */
  public void reportShortage() {
    long now = context.getTimeMillis();
    String zones =
        zonesRequiredForDurable && workers.getTopology().hasSeveralZones() ? " in two zones" : "";
    if (workers.getRing().stream()
        .anyMatch(worker -> now < worker.disk.getUnwritableUntilMillis())) {
      String subject = "workers with free disk space" + zones;
      if (context.isDiskWaitUnlimited()) {
        context.reportOperatorWait(ErrorCode.INSUFFICIENT_DISK, subject);
      } else {
        context.reportWait(ErrorCode.INSUFFICIENT_DISK, subject);
      }
    } else if (cap.storedRecords() < RecordCap.UNLIMITED.storedRecords()
        && unusableFiles.hasQuarantinedFiles()) {
      context.reportOperatorWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "'winnow cluster purge-quarantine', because quarantined files count against its input"
              + " fraction of "
              + context.assignment.maxInputFraction());
    } else if (!thirdReplicasAdmitted
        && isAtCap()
        && workers.getUpMachineCount() >= ReplicaCounts.FULL_REPLICAS) {
      // The job might fit with two replicas, and its failure would delete all three.
      context.reportOperatorWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "enough machines to run beside 3 input replicas at input fraction %s; %d are up%s"
              .formatted(
                  context.assignment.maxInputFraction(),
                  workers.getUpMachineCount(),
                  workers.describeBlockingWorkers()));
    } else {
      context.reportWait(
          ErrorCode.INSUFFICIENT_WORKERS,
          "enough machines to store replicas"
              + zones
              + " at input fraction "
              + context.assignment.maxInputFraction()
              + "; "
              + workers.getUpMachineCount()
              + " are up"
              + workers.describeBlockingWorkers());
    }
  }
}
