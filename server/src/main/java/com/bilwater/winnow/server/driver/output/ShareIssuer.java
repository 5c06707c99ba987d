package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerMap;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.policy.ShareTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Issues the shares under which workers admit blocks. The only worker of a machine gets its whole
 * limit. Several get what they are about to need, and return unused parts once the limit is short.
 */
public final class ShareIssuer {
  private static final long REQUEST_TIMEOUT_MILLIS = 5000;
  private static final int PLANNED_SHARE_DIVISOR = 16;

  /** Lets a writer use a new share, and a refusing worker's writers report their blocks. */
  private static final long SETTLING_MILLIS = 100;

  private static final class WorkerShare {
    /** The largest share that was issued before any machine had several workers. */
    long unsharedRecords;

    @Nullable Machine machine;
    long fullUntilMillis = Long.MIN_VALUE;
    long settledMillis = Long.MIN_VALUE;
    boolean loweringPending;
  }

  private record Machine(MachineLedger ledger, ShareTable table, List<WorkerState> workers) {}

  private final DriverContext context;
  private final WorkerTable workers;
  private final WorkerMap<WorkerShare> shares = new WorkerMap<>(WorkerShare::new);

  /** Empty until the cap applies to a machine with several workers. */
  private final Map<MachineLedger, Machine> machines = new LinkedHashMap<>();

  /** What a successor may find in the catalog. No share exceeds a count of its worker. */
  private List<StoppedWorker> loggedCounts;

  private int knownWorkerCount;
  private int knownMoveCount;

  ShareIssuer(DriverContext context, WorkerTable workers) {
    this.context = context;
    this.workers = workers;
    loggedCounts = context.assignment.stoppedWorkers();
  }

  /** Sets the counts that the catalog has, or will have after a pending commit. */
  public void setLoggedCounts(List<StoppedWorker> counts) {
    loggedCounts = counts;
  }

  /** Returns the records that {@code worker} can be expected to admit under a new share. */
  long getFreeRecords(WorkerState worker, RecordCap cap) {
    if (context.getTimeMillis() < shares.getValue(worker).fullUntilMillis) {
      return 0;
    }
    long freeRecords = cap.storedRecords() - worker.getMachine().getChargedRecords();
    if (findMachine(worker) == null) {
      return freeRecords;
    }
    long maxShare = Math.min(getMaxShare(worker, cap.storedRecords()), getLoggedShare(worker));
    return Math.min(freeRecords, maxShare - getKnownRecords(worker));
  }

  /**
   * Returns a share of {@code machineRecords} with room for {@code addedRecords} beside what is
   * stored and planned on {@code worker}, as far as its siblings leave that.
   */
  CapShare issueShare(
      WorkerState worker, long addedRecords, long machineRecords, long blockRecords) {
    // A worker that stops keeps its share, so plans, which are often too high, get only a part.
    long maxAddedRecords = Math.max(blockRecords, machineRecords / PLANNED_SHARE_DIVISOR);
    long recordCount =
        raiseShare(
            worker,
            getKnownRecords(worker)
                + Math.min(maxAddedRecords, worker.disk.getPlannedRecords() + addedRecords),
            machineRecords);
    return new CapShare(
        context.createId(), recordCount, getLargestBlock(blockRecords, machineRecords));
  }

  /** Raises a share that a worker found too small, or else avoids that worker briefly. */
  void recordRefusal(WorkerState worker, CapShare refusedShare, RecordCap cap) {
    long refusedRecords = refusedShare.storedRecords();
    if (raiseShare(worker, refusedRecords + getBlockRecords(cap), cap.storedRecords())
        <= refusedRecords) {
      shares.getValue(worker).fullUntilMillis = context.getTimeMillis() + SETTLING_MILLIS;
    }
  }

  /**
   * Returns the most records that {@code worker} may hold while no driver reaches it, if that is
   * known.
   */
  public OptionalLong findBound(WorkerState worker) {
    Machine machine = findMachine(worker);
    long boundRecords =
        machine == null
            ? ShareTable.UNKNOWN_BOUND
            : machine.table().getBound(worker.getInfo().id());
    return boundRecords == ShareTable.UNKNOWN_BOUND
        ? OptionalLong.empty()
        : OptionalLong.of(
            Math.max(worker.getRecordCount(), boundRecords + worker.disk.getChunkRecords()));
  }

  /**
   * Takes back the shares that leave a sibling without room for a block.
   *
   * @param shortOfCapacity whether a block has no target, so that workers with planned writes count
   *     too
   */
  public void lowerUnusedShares(RecordCap cap, boolean shortOfCapacity) {
    if (!workers.isFullPass() && !shortOfCapacity) {
      return;
    }
    refreshMachines();
    for (Machine machine : machines.values()) {
      long expectedRecords =
          Math.min(
              getBlockRecords(cap), cap.storedRecords() - machine.ledger().getChargedRecords());
      if (machine.workers().size() > 1
          && machine.workers().stream()
              .anyMatch(
                  worker ->
                      getMaxShare(worker, cap.storedRecords()) - getKnownRecords(worker)
                          < expectedRecords)) {
        machine.workers().forEach(worker -> lowerShare(machine, worker, cap, shortOfCapacity));
      }
    }
  }

  private void lowerShare(
      Machine machine, WorkerState worker, RecordCap cap, boolean shortOfCapacity) {
    String id = worker.getInfo().id();
    WorkerShare share = shares.getValue(worker);
    if (!workers.isMember(worker)) {
      machine.table().setBound(id, getKnownRecords(worker));
    } else if (worker.isResponsive()
        && !share.loweringPending
        && context.getTimeMillis() >= share.settledMillis
        && machine.table().getBound(id) > getKnownRecords(worker)
        && (shortOfCapacity || worker.disk.getPlannedRecords() == 0)) {
      share.loweringPending = true;
      machine.table().startLowering(id);
      context.callWorker(
          worker,
          new BlockMessage.SetShare(
              context.lease,
              new CapShare(
                  context.createId(),
                  0,
                  getLargestBlock(getBlockRecords(cap), cap.storedRecords()))),
          REQUEST_TIMEOUT_MILLIS,
          reply -> {
            share.loweringPending = false;
            share.settledMillis = context.getTimeMillis() + SETTLING_MILLIS;
            if (reply instanceof BlockMessage.ShareApplied(long chargedRecords)
                && machine.equals(share.machine)) {
              machine.table().confirmLowering(id, chargedRecords);
            }
          });
    }
  }

  private long raiseShare(WorkerState worker, long expectedRecords, long machineRecords) {
    WorkerShare share = shares.getValue(worker);
    Machine machine = findMachine(worker);
    if (machine == null) {
      long recordCount = getMaxShare(worker, machineRecords);
      share.unsharedRecords = Math.max(share.unsharedRecords, recordCount);
      return recordCount;
    }
    share.settledMillis = context.getTimeMillis() + SETTLING_MILLIS;
    return machine
        .table()
        .raiseShare(
            worker.getInfo().id(),
            Math.min(
                machine.workers().size() == 1 ? Long.MAX_VALUE : expectedRecords,
                getLoggedShare(worker)),
            getLimit(machine, machineRecords));
  }

  /**
   * Returns the largest share under which the logged counts of {@code worker} stay upper bounds.
   */
  private long getLoggedShare(WorkerState worker) {
    return loggedCounts.isEmpty()
        ? Long.MAX_VALUE
        : StoppedWorker.findRecordCount(loggedCounts, worker.getInfo()).orElse(Long.MAX_VALUE)
            - worker.disk.getChunkRecords();
  }

  private long getMaxShare(WorkerState worker, long machineRecords) {
    Machine machine = findMachine(worker);
    return machine == null
        ? Math.max(
            0, machineRecords - worker.getMachine().getChargedRecords() + getKnownRecords(worker))
        : machine.table().getMaxShare(worker.getInfo().id(), getLimit(machine, machineRecords));
  }

  /**
   * A worker's ledger has no charge for uploaded chunks, whose record count only the driver knows.
   */
  private static long getLimit(Machine machine, long machineRecords) {
    long limitRecords = machineRecords;
    for (WorkerState worker : machine.workers()) {
      limitRecords -= worker.disk.getChunkRecords();
    }
    return limitRecords;
  }

  /** The input can have larger blocks than the cap of its rounds allows. */
  private long getLargestBlock(long blockRecords, long machineRecords) {
    return Math.max(
        blockRecords, RecordCap.getMaxInputBlockRecords(machineRecords, workers.getRing().size()));
  }

  /**
   * The cap of an export allows no new block, but its result has blocks of up to half the limit.
   */
  static long getBlockRecords(RecordCap cap) {
    return cap.blockRecords() == 0 ? cap.storedRecords() / 2 : cap.blockRecords();
  }

  static long getKnownRecords(WorkerState worker) {
    return worker.getRecordCount() - worker.disk.getChunkRecords();
  }

  private @Nullable Machine findMachine(WorkerState worker) {
    refreshMachines();
    return machines.isEmpty() ? null : shares.getValue(worker).machine;
  }

  private void refreshMachines() {
    if ((knownWorkerCount == workers.getRing().size() && knownMoveCount == workers.getMoveCount())
        || (machines.isEmpty()
            && !(workers.hasSharedMachines() && context.assignment.maxInputFraction() < 1))) {
      return;
    }
    knownWorkerCount = workers.getRing().size();
    knownMoveCount = workers.getMoveCount();
    for (WorkerState worker : workers.getRing()) {
      Machine machine =
          machines.computeIfAbsent(
              worker.getMachine(),
              ledger -> new Machine(ledger, new ShareTable(), new ArrayList<>()));
      WorkerShare share = shares.getValue(worker);
      Machine previous = share.machine;
      if (!machine.equals(previous)) {
        String id = worker.getInfo().id();
        machine
            .table()
            .setBound(
                id, previous == null ? getInitialBound(worker) : previous.table().removeWorker(id));
        machine.workers().add(worker);
        if (previous != null) {
          previous.workers().remove(worker);
        }
        share.machine = machine;
      }
    }
  }

  private long getInitialBound(WorkerState worker) {
    long earlierRecords =
        context.lease.epoch() == 1
            ? 0
            : StoppedWorker.findRecordCount(context.assignment.stoppedWorkers(), worker.getInfo())
                .orElse(ShareTable.UNKNOWN_BOUND);
    return Math.max(earlierRecords, shares.getValue(worker).unsharedRecords);
  }
}
