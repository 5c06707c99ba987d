package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.StoppedWorker;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.MachineLedger;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.output.ShareIssuer;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Logs the record counts of the stopped workers that share a machine with others. Later drivers and
 * repairs cannot list those workers, but must charge their records to the input-fraction cap.
 *
 * <p>A count stays true if its worker returns, because {@link ShareIssuer} keeps the worker within
 * it until its removal is committed. That also lets a driver log the count of its own host in
 * advance.
 */
public final class StoppedWorkerLog {
  private static final long COMMIT_INTERVAL_MILLIS = 1000;

  /** Bounds a job's size in the catalog. Further workers have an unknown record count. */
  private static final int MAX_WORKER_COUNT = 16;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final ShareIssuer shares;
  private List<StoppedWorker> committedWorkers;
  private List<StoppedWorker> sentWorkers;
  private List<StoppedWorker> finalWorkers = List.of();
  private boolean commitPending;
  private long nextCommitMillis;
  private boolean hostLogged;

  public StoppedWorkerLog(DriverContext context, WorkerTable workers, JobStorage storage) {
    this.context = context;
    this.workers = workers;
    blocks = storage.blocks;
    shares = storage.shares;
    sentWorkers = context.assignment.stoppedWorkers();
    committedWorkers = sentWorkers;
  }

  /**
   * Logs the count of the driver's host, whose siblings then take its further blocks. Otherwise the
   * host's failure leaves an unknown count, which fills its machine.
   */
  public void logHost() {
    hostLogged = true;
  }

  /** Commits the changed counts, or unless {@code countsKnown} only removes obsolete ones. */
  public void commitChangesIfDue(boolean countsKnown) {
    hostLogged &= !context.hasWaitedForCapacity(Timeouts.LOGGED_COUNT_MILLIS);
    if (commitPending || !workers.isFullPass() || context.getTimeMillis() < nextCommitMillis) {
      return;
    }
    List<StoppedWorker> stoppedWorkers =
        listWorkers(worker -> worker.isLost() || isReplaceableHost(worker)).stream()
            .filter(stopped -> countsKnown || sentWorkers.contains(stopped))
            .toList();
    if (!stoppedWorkers.equals(sentWorkers)) {
      sentWorkers = stoppedWorkers;
      commitPending = true;
      nextCommitMillis = context.getTimeMillis() + COMMIT_INTERVAL_MILLIS;
      limitShares();
      context.commitEntry(
          new CatalogMessage.RecordStoppedWorkers(context.lease, stoppedWorkers),
          this::confirmCommit);
    }
  }

  private void confirmCommit() {
    commitPending = false;
    committedWorkers = sentWorkers;
    limitShares();
  }

  private void limitShares() {
    shares.setLoggedCounts(
        Stream.of(committedWorkers, sentWorkers, finalWorkers).flatMap(List::stream).toList());
  }

  /** Returns {@code finalRequest}, which ends the lease, after any change of the record counts. */
  public List<CatalogMessage.DriverRequest> prependChanges(
      CatalogMessage.DriverRequest finalRequest) {
    // Only a successor removes the count of a worker that was merely late.
    boolean successorExpected =
        finalRequest instanceof CatalogMessage.ChangeLimits
            || context.assignment.spec().output() != null;
    finalWorkers = listWorkers(worker -> successorExpected ? !worker.isHealthy() : worker.isLost());
    limitShares();
    return !commitPending && finalWorkers.equals(sentWorkers)
        ? List.of(finalRequest)
        : List.of(
            new CatalogMessage.RecordStoppedWorkers(context.lease, finalWorkers), finalRequest);
  }

  /** Records that the requests of {@link #prependChanges} are not sent. */
  public void discardFinalChanges() {
    finalWorkers = List.of();
    limitShares();
  }

  /** Returns whether {@code worker} is the driver's host, and another can use its machine. */
  private boolean isReplaceableHost(WorkerState worker) {
    return hostLogged
        && worker.getInfo().id().equals(context.environment.getHost().id())
        && workers.getRing().stream()
            .anyMatch(
                other ->
                    other.getMachine().equals(worker.getMachine())
                        && !other.equals(worker)
                        && other.isUsable());
  }

  private List<StoppedWorker> listWorkers(Predicate<WorkerState> isStopped) {
    if (context.assignment.maxInputFraction() >= 1
        || workers.getRing().stream().noneMatch(isStopped)) {
      return List.of();
    }
    Map<MachineLedger, List<WorkerState>> workersByMachine =
        workers.getRing().stream()
            .collect(
                Collectors.groupingBy(
                    WorkerState::getMachine, LinkedHashMap::new, Collectors.toList()));
    return workersByMachine.values().stream()
        .filter(machineWorkers -> machineWorkers.size() > 1)
        // A machine whose workers have all stopped takes no records, so the limit omits it first.
        .sorted(Comparator.comparing(machineWorkers -> machineWorkers.stream().allMatch(isStopped)))
        .flatMap(List::stream)
        .filter(isStopped.and(WorkerState::isRecordCountKnown).and(blocks::areChunksCharged))
        .filter(worker -> shares.findBound(worker).isPresent())
        .limit(MAX_WORKER_COUNT)
        .map(
            worker ->
                new StoppedWorker(
                    worker.getInfo().id(),
                    worker.getInfo().incarnation(),
                    shares.findBound(worker).orElseThrow()))
        .toList();
  }
}
