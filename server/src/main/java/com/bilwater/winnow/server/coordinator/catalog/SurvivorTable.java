package com.bilwater.winnow.server.coordinator.catalog;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The workers that were up or stopped while most had failed. Only they can have stored a later
 * change, so a restart waits for them as for the {@link WitnessGroups}. An announced shutdown is no
 * failure, because the last workers of an ordinary shutdown would otherwise be required.
 */
public final class SurvivorTable {
  private final WorkerTable workers;
  private final Set<String> stoppedWorkerIds = new TreeSet<>();
  private final Set<List<String>> groups = new LinkedHashSet<>();

  SurvivorTable(WorkerTable workers) {
    this.workers = workers;
  }

  void recordShutdown(WorkerProcess process) {
    WorkerEntry worker = workers.findWorker(process.workerId());
    if (worker != null && worker.getProcess().equals(process)) {
      stoppedWorkerIds.add(worker.getId());
    }
  }

  void recordRegistration(String workerId) {
    stoppedWorkerIds.remove(workerId);
  }

  /**
   * Adds the survivors of {@code witnessGroups} at a restart. Those of earlier restarts remain,
   * because the wait changes which workers are down.
   */
  void addGroups(WitnessGroups witnessGroups) {
    if (!WitnessGroups.isAnyHalf(witnessGroups.listGroups(workers), this::isUpOrStopped)) {
      // Workers that were stopped before the outage must not outvote those that were up.
      Stream.concat(
              witnessGroups.listGroups(workers, this::isUpOrStopped).stream(),
              witnessGroups.listGroups(workers, worker -> !worker.down()).stream())
          .forEach(group -> groups.add(group.stream().map(WorkerEntry::getId).toList()));
    }
  }

  private boolean isUpOrStopped(WorkerEntry worker) {
    return !worker.down() || stoppedWorkerIds.contains(worker.getId());
  }

  void clearGroups() {
    groups.clear();
  }

  /** Returns the worker ids of each group, until the end of a restart's wait is logged. */
  public List<List<String>> listGroups() {
    return List.copyOf(groups);
  }

  List<String> listStoppedWorkerIds() {
    return List.copyOf(stoppedWorkerIds);
  }

  void restoreState(List<String> newStoppedWorkerIds, List<List<String>> newGroups) {
    stoppedWorkerIds.clear();
    stoppedWorkerIds.addAll(newStoppedWorkerIds);
    groups.clear();
    groups.addAll(newGroups);
  }
}
