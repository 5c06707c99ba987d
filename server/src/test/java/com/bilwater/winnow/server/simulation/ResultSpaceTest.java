package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The holders of published results restart while disk space is scarce. */
class ResultSpaceTest extends ScriptedScenario {
  private static final long DISK_BYTES = 1 << 28;

  private void publishResult() {
    submitJob(new JobShape(1, 8, 16, 100, false, 8), 2_000_000, 1);
    assertJobSucceeds();
  }

  private void restartWorker(SimulatedWorker worker) {
    worker.killProcess();
    loop.advanceTime(15_000);
    cluster.restartWorker(worker);
    loop.advanceTime(15_000);
  }

  private List<String> listStates() {
    return cluster.coordinator.leader.getFleet().listWorkers().stream()
        .map(ClusterStatus.Node::state)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restartDoesNotEndADrainWithoutATarget(int drainedCount) {
    startCluster(5, 1, DISK_BYTES);
    publishResult();
    List<SimulatedWorker> drainedWorkers =
        getHolders(job.essentialBlocks.iterator().next()).subList(0, drainedCount);
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    loop.advanceTime(2000);
    drainedWorkers.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));
    drainedWorkers.forEach(this::restartWorker);

    assertThat(listStates()).doesNotContain("DRAINED");
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    waitUntil("the drain ends", () -> !listStates().contains("DRAINING"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void inputOfAnotherJobLeavesRoomForAResult(int machineCount) {
    startCluster(machineCount, 1, 16 * DISK_BYTES);
    cluster.getWorkers().stream()
        .skip(2)
        .forEach(worker -> worker.disk.capacityBytes = DISK_BYTES / 4);
    loop.advanceTime(2000);
    delayTasks(task -> task.samplePercent() == 1, 5 * HostedDriver.SETTINGS.waitTimeoutMillis());
    submitJob(new JobShape(1, 1, 1, 1, false, 8), 30_000_000, 1);
    waitForAcceptance();
    loop.advanceTime(30_000);

    submitJob(new JobShape(1, 8, 16, 100, false, 8), 4_000_000, 1);
    waitForAcceptance();
    loop.runUntil(() -> getEntry().isFinished(), 2 * HostedDriver.SETTINGS.waitTimeoutMillis());

    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.catalog.getJob(1).isFinished()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing moves a retained result to a disk with space",
      withExceptions = AssertionError.class)
  void retainedResultsLeaveRoomForTheResultOfAnAcceptedJob() {
    startCluster(4, 1, 16 * DISK_BYTES);
    for (int count = 0; count < 12; count++) {
      publishResult();
    }
    loop.advanceTime(30_000);
    List<SimulatedDisk> disks =
        cluster.getWorkers().stream().skip(2).map(worker -> worker.disk).toList();
    long resultBytes = disks.stream().mapToLong(SimulatedDisk::getStoredBytes).min().orElseThrow();
    delayTasks(_ -> true, 10_000);
    submitJob(new JobShape(1, 8, 16, 100, false, 8), 2_000_000, 1);
    waitForAcceptance();
    // One of these disks would have room if its results moved to the large disks that lack them.
    disks.forEach(disk -> disk.capacityBytes = resultBytes);
    loop.runUntil(() -> getEntry().isFinished(), 3 * HostedDriver.SETTINGS.waitTimeoutMillis());

    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void returningWorkerKeepsItsShareOfTheResults() {
    startCluster(4, 1, DISK_BYTES);
    for (int count = 0; count < 12; count++) {
      publishResult();
    }
    SimulatedDisk disk = cluster.getWorker("worker-0").disk;
    long storedBytes = disk.getStoredBytes();
    restartWorker(cluster.getWorker("worker-0"));
    cluster.checker.checkTermination();

    assertThat(disk.getStoredBytes()).isGreaterThan(storedBytes * 2 / 3);
  }
}
