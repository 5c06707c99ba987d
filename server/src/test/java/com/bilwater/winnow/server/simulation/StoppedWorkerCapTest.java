package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A worker stays down with a job's records, while another worker of its machine is up. {@link
 * InvariantChecker} fails a test as soon as a machine exceeds the cap.
 */
class StoppedWorkerCapTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(1, 16, 16, 100, false, 8);

  @Test
  void successorUsesTheRemainingCapacityOfTheMachine() {
    startJob(SimulatedInput.Location.SHARED, 0.79, 2000);
    waitForAcceptance();
    findFullestWorker().killProcess();
    loop.advanceTime(1500);
    getDriverHost().killProcess();

    waitForSuccess();
    assertThat(getEntry().driver().epoch()).isGreaterThan(1);
  }

  @Test
  void successorAvoidsTheMachineOfTheStoppedDriver() {
    startJob(SimulatedInput.Location.CLIENT, 0.9, 35_000);
    waitForAcceptance();
    loop.advanceTime(1000);
    assertThat(countRecords(getDriverHost())).isPositive();
    getDriverHost().killProcess();

    waitForSuccess();
  }

  @Test
  void successorLoadsAPartThatOnlyTheMachineOfTheStoppedDriverHas() {
    startCluster(8, 2, LARGE_DISK_BYTES);
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 300_000, 1, 8);
    input.minRecords = 300_000;
    job = cluster.submitJob(SHAPE, input, 0.99, 0);
    waitUntil(
        "the job has a driver",
        () -> cluster.catalog.getLastJobId() > 0 && getEntry().driver().host() != null);
    SimulatedWorker host = getDriverHost();
    input.setHolders(
        cluster.addresses.stream()
            .filter(
                address -> cluster.getWorker(address).disk.machineId.equals(host.disk.machineId))
            .toList());
    host.killProcess();

    waitForSuccess();
  }

  @Test
  void successorsKeepTheLoggedCountUntilTheWorkerReturns() {
    startJob(SimulatedInput.Location.SHARED, 0.99, 35_000);
    waitForAcceptance();
    SimulatedWorker worker = findFullestWorker();
    worker.killProcess();
    loop.advanceTime(3000);
    SimulatedWorker host = getDriverHost();
    host.killProcess();
    cluster.restartWorker(host);
    loop.advanceTime(5000);

    assertThat(getEntry().driver().epoch()).isEqualTo(2);
    assertThat(getEntry().driver().stoppedWorkers())
        .singleElement()
        .satisfies(
            stopped -> assertThat(countRecords(worker)).isBetween(1L, stopped.recordCount()));

    cluster.restartWorker(worker);
    waitUntil("the count is removed", () -> getEntry().driver().stoppedWorkers().isEmpty());
    waitForSuccess();
  }

  @Test
  @ExpectedToFail(
      value = "No record count is logged for a worker that stops together with the driver",
      withExceptions = AssertionError.class)
  void successorChargesAWorkerThatStoppedTogetherWithTheDriver() {
    startJob(SimulatedInput.Location.SHARED, 0.82, 2000);
    waitForAcceptance();
    findFullestWorker().killProcess();
    getDriverHost().killProcess();

    loop.advanceTime(120_000);
  }

  @Test
  void chargesTheChunksOfAnUpload() {
    startJob(SimulatedInput.Location.CLIENT, 0.86, 35_000);
    waitForAcceptance();
    SimulatedWorker worker =
        cluster.getWorkers().stream()
            .filter(candidate -> !candidate.equals(getDriverHost()))
            .max(Comparator.comparingInt(StoppedWorkerCapTest::countChunks))
            .orElseThrow();
    worker.killProcess();
    assertThat(countChunks(worker)).isPositive();

    waitForSuccess();
  }

  private void startJob(SimulatedInput.Location location, double fraction, long taskMillis) {
    startCluster(8, 2, LARGE_DISK_BYTES);
    delayTasks(_ -> true, taskMillis);
    job =
        cluster.submitJob(SHAPE, new SimulatedInput(cluster, location, 300_000, 1, 8), fraction, 0);
  }

  private void waitForSuccess() {
    assertThat(loop.runUntil(() -> getEntry().getResult() != null, 300_000)).isTrue();
    assertThat(loop.getTimeMillis()).isGreaterThan(30_000);
  }

  private SimulatedWorker findFullestWorker() {
    return cluster.getWorkers().stream()
        .filter(worker -> !worker.disk.machineId.equals(getDriverHost().disk.machineId))
        .max(Comparator.comparingLong(StoppedWorkerCapTest::countRecords))
        .orElseThrow();
  }

  private static long countRecords(SimulatedWorker worker) {
    return worker.disk.listBlocks(_ -> true).stream()
        .mapToLong(block -> block.info.recordCount())
        .sum();
  }

  private static int countChunks(SimulatedWorker worker) {
    return (int)
        worker.disk.listBlocks(_ -> true).stream()
            .filter(block -> block.info.recordCount() == 0)
            .count();
  }
}
