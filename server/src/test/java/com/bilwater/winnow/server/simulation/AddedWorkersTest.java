package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three of five workers are drained when a job of six rounds is planned. */
class AddedWorkersTest extends ScriptedScenario {
  private List<SimulatedWorker> addedWorkers;

  private void startJob(long scanMillis, long rowCount) {
    startCluster(5, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1);
    algorithm.replannable = true;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    addedWorkers = List.copyOf(cluster.getWorkers()).subList(2, 5);
    loop.advanceTime(1000);
    addedWorkers.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));
    loop.advanceTime(1000);
    delayTasks(task -> task.partitionCount() > 0, scanMillis);
    submitJob(new JobShape(6, 2, 1, 1, true, 8, 2), rowCount, 1);
    waitForAcceptance();
  }

  private void addWorkers() {
    addedWorkers.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.ACTIVE));
  }

  private long countReplans() {
    assertJobSucceeds();
    return getEntry().events().stream().filter(event -> event.type().equals("REPLANNED")).count();
  }

  @Test
  void longRoundsArePlannedAgainOnceAndKeepTheCommittedOnes() {
    startJob(3000, 100_000);
    addWorkers();

    assertThat(countReplans()).isEqualTo(1);
    assertThat(getStartedAttempts(task -> task.roundIndex() == 0)).hasSize(3);
  }

  @Test
  void shortRoundsKeepTheirPlan() {
    startJob(0, 100_000);
    addWorkers();

    assertThat(countReplans()).isZero();
  }

  @Test
  void roundsThatScanFasterThanTheLinkKeepTheirPlan() {
    startJob(0, 100_000_000);
    addWorkers();

    assertThat(countReplans()).isZero();
  }

  @Test
  void unchangedClusterKeepsThePlan() {
    startJob(3000, 100_000);
    waitUntil("the job ends", () -> getEntry().isFinished());
    addWorkers();

    assertThat(countReplans()).isZero();
  }
}
