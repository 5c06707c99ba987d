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
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Logs the record counts of the stopped workers that share a machine with others. Later drivers and
 * repairs cannot list those workers, but must charge their records to the input-fraction cap.
 */
public final class StoppedWorkerLog {
  private static final long COMMIT_INTERVAL_MILLIS = 1000;

  /** Bounds a job's size in the catalog. Further workers have an unknown record count. */
  private static final int MAX_WORKER_COUNT = 16;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final ShareIssuer shares;
  private List<StoppedWorker> sentWorkers;
  private boolean commitPending;
  private long nextCommitMillis;

  public StoppedWorkerLog(DriverContext context, WorkerTable workers, JobStorage storage) {
    this.context = context;
    this.workers = workers;
    blocks = storage.blocks;
    shares = storage.shares;
    sentWorkers = context.assignment.stoppedWorkers();
  }

  public void commitChangesIfDue() {
    if (commitPending || !workers.isFullPass() || context.getTimeMillis() < nextCommitMillis) {
      return;
    }
    List<StoppedWorker> stoppedWorkers = listWorkers(WorkerState::isLost);
    if (!stoppedWorkers.equals(sentWorkers)) {
      sentWorkers = stoppedWorkers;
      commitPending = true;
      nextCommitMillis = context.getTimeMillis() + COMMIT_INTERVAL_MILLIS;
      context.commitEntry(
          new CatalogMessage.RecordStoppedWorkers(context.lease, stoppedWorkers),
          () -> commitPending = false);
    }
  }

  /** Returns {@code finalRequest}, which ends the lease, after any change of the record counts. */
  public List<CatalogMessage.DriverRequest> prependChanges(
      CatalogMessage.DriverRequest finalRequest) {
    // Only a successor removes the count of a worker that was merely late.
    boolean successorExpected =
        finalRequest instanceof CatalogMessage.ChangeLimits
            || context.assignment.spec().output() != null;
    List<StoppedWorker> stoppedWorkers =
        listWorkers(worker -> successorExpected ? !worker.isHealthy() : worker.isLost());
    return !commitPending && stoppedWorkers.equals(sentWorkers)
        ? List.of(finalRequest)
        : List.of(
            new CatalogMessage.RecordStoppedWorkers(context.lease, stoppedWorkers), finalRequest);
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
