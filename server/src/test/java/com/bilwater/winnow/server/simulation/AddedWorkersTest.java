package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three of five workers are drained when a job is planned. */
class AddedWorkersTest extends ScriptedScenario {
  private List<SimulatedWorker> addedWorkers;

  private void startJob(long scanMillis, long rowCount) {
    startJob(true, new JobShape(6, 2, 1, 1, true, 8, 2), scanMillis, rowCount);
  }

  private void startJob(boolean replannable, JobShape shape, long scanMillis, long rowCount) {
    startCluster(5, 1, LARGE_DISK_BYTES);
    SyntheticAlgorithm algorithm = new SyntheticAlgorithm(1);
    algorithm.replannable = replannable;
    cluster.algorithms = new AlgorithmRegistry(List.of(algorithm));
    addedWorkers = List.copyOf(cluster.getWorkers()).subList(2, 5);
    loop.advanceTime(1000);
    addedWorkers.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));
    loop.advanceTime(1000);
    delayTasks(task -> task.partitionCount() > 0, scanMillis);
    submitJob(shape, rowCount, 1);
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

  /** A graph job's program cannot widen its rounds, but has several scans per worker. */
  @Test
  void addedWorkersTakeTheWaitingScansOfAnUnchangedPlan() {
    startJob(false, new JobShape(2, 12, 1, 1, true, 8), 1000, 48_000_000);
    waitUntil("the scans start", () -> !getStartedAttempts(_ -> true).isEmpty());
    addWorkers();

    assertThat(countReplans()).isZero();
    for (int roundIndex : List.of(0, 1)) {
      assertThat(countAddedScans(roundIndex)).as("Round %d", roundIndex).isBetween(3L, 8L);
    }
  }

  private long countAddedScans(int roundIndex) {
    List<String> addresses = addedWorkers.stream().map(worker -> worker.address).toList();
    return sentMessages.stream()
        .filter(sent -> addresses.contains(sent.target()))
        .flatMap(
            sent ->
                sent.message() instanceof TaskMessage.RunStage stage
                    ? stage.started().stream()
                    : Stream.empty())
        .map(SyntheticTask::findTask)
        .filter(task -> task != null && !task.isReduceTask() && task.roundIndex() == roundIndex)
        .count();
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
