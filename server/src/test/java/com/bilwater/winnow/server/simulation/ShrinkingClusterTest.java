package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Half of the machines stop or drain, and the job's input fraction needs more than half. */
class ShrinkingClusterTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 60, false, 8);
  private static final int ROW_COUNT = 200_000;
  private static final double FRACTION = 0.7;

  private List<SimulatedWorker> firstHalf;

  @BeforeEach
  void startCluster() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    cluster.driverSettings =
        new DriverSettings(40_000, 1_000_000, DriverSettings.DEFAULTS.requestLimits());
    firstHalf = List.copyOf(cluster.getWorkers()).subList(0, 4);
    assertThat(SyntheticAlgorithm.planJob(SHAPE, ROW_COUNT).storedRecords())
        .isGreaterThan(4 * RecordCap.computeTotalRecords(FRACTION, ROW_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void drainWaitsForAnAcceptedJobThatNeedsItsWorkers(int drainedCount) {
    delayTasks(_ -> true, 1000);
    submitJob(SHAPE, ROW_COUNT, FRACTION);
    waitForAcceptance();
    List<SimulatedWorker> drained = List.copyOf(cluster.getWorkers()).subList(0, drainedCount);
    drained.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();

    waitUntil("the job ends", () -> getEntry().isFinished() || hasDrainedWorker());
    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    if (drainedCount == firstHalf.size()) {
      waitUntil("the result has left a draining worker", this::hasDrainedWorker);
    }
  }

  @Test
  void drainWaitsForALoadingJobThatNeedsItsWorkers() {
    submitJob(SHAPE, ROW_COUNT, FRACTION);
    waitUntil("the job is logged", () -> cluster.catalog.getLastJobId() == 1);
    firstHalf.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));

    waitUntil("the job ends", () -> getEntry().isFinished() || hasDrainedWorker());
    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  private boolean hasDrainedWorker() {
    return cluster.coordinator.leader.getFleet().listWorkers().stream()
        .map(ClusterStatus.Node::state)
        .anyMatch("DRAINED"::equals);
  }

  @Test
  void refusesAJobThatNeedsWorkersThatStayDown() {
    submitJobWithoutFirstHalf();
    job.allowedRefusals.add(ErrorCode.INSUFFICIENT_WORKERS);

    waitUntil("the job ends", () -> getEntry().isFinished());
    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    assertThat(getEntry().getReason().message()).contains("4 of 8 machines are up");
  }

  @Test
  void acceptsAJobOnceTheWorkersThatItNeedsReturn() {
    submitJobWithoutFirstHalf();
    loop.advanceTime(20_000);
    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);

    firstHalf.forEach(cluster::restartWorker);
    assertJobSucceeds();
  }

  @Test
  void doesNotWaitForDrainedWorkersThatAreDown() {
    firstHalf.forEach(worker -> faults.setWorkerMode(worker, WorkerEntry.Mode.DRAINING));
    submitJobWithoutFirstHalf();
    job.allowedRefusals.add(ErrorCode.INPUT_FRACTION_EXCEEDED);

    waitUntil("the job ends", () -> getEntry().isFinished());
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INPUT_FRACTION_EXCEEDED);
  }

  private void submitJobWithoutFirstHalf() {
    firstHalf.forEach(SimulatedWorker::killProcess);
    waitUntil(
        "4 workers are down", () -> cluster.catalog.getWorkers().getDownAddresses().size() == 4);
    submitJob(SHAPE, ROW_COUNT, FRACTION);
    waitUntil("the job is logged", () -> cluster.catalog.getLastJobId() == 1);
  }
}
