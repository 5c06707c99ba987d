package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.server.simulation.SimulatedInput.Location;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** So many machines are down that the others cannot load within their shares of all members. */
class ReducedLoadTest extends ZoneScenario {
  private static final JobShape SMALL_SHAPE = new JobShape(1, 8, 4, 5, false, 8);

  /** Needs 5 copies of the input, which 4 machines do not hold. */
  private static final JobShape LARGE_SHAPE = new JobShape(1, 8, 4, 100, false, 8);

  private static final int ROW_COUNT = 300_000;

  private List<SimulatedWorker> stoppedWorkers = List.of();

  private void stopWorkers(List<SimulatedWorker> workers) {
    stoppedWorkers = workers;
    workers.forEach(SimulatedWorker::killProcess);
    waitUntil(
        "the workers are down",
        () -> cluster.catalog.getWorkers().getDownAddresses().size() == workers.size());
  }

  private void startWithStoppedWorkers(int machineCount, int stoppedCount) {
    startCluster(machineCount, 1, LARGE_DISK_BYTES);
    stopWorkers(List.copyOf(cluster.getWorkers()).subList(0, stoppedCount));
  }

  private void submitJob(JobShape shape, Location location, double fraction) {
    var input = new SimulatedInput(cluster, location, ROW_COUNT, 8, 8);
    job = cluster.submitJob(shape, input, fraction, 0);
  }

  private void waitForState(JobState expectedState) {
    assertThat(
            loop.runUntil(
                () -> cluster.catalog.getLastJobId() > 0 && getEntry().isFinished(), 1_000_000))
        .isTrue();
    assertThat(getEntry().getState()).as("%s", getEntry().getReason()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "8, 3"})
  void loadsAnUploadWhileAZoneLacksMachines(int stoppedCount, int replicaCount) {
    startZones(16, index -> index % 2);
    stopWorkers(listZone(0).subList(0, stoppedCount));
    submitJob(SMALL_SHAPE, Location.CLIENT, 0.9);
    job.spec = job.spec.toBuilder().inputReplicas(replicaCount).build();

    waitForState(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "8, 3"})
  void loadsAnUploadWhoseMachinesStopDuringTheLoad(int stoppedCount, int replicaCount) {
    startZones(16, index -> index % 2);
    submitJob(SMALL_SHAPE, Location.CLIENT, 0.9);
    job.spec = job.spec.toBuilder().inputReplicas(replicaCount).build();
    waitUntil("a block is loaded", this::hasLoadedBlock);
    stopWorkers(
        listZone(getDriverHost().info.zone().equals("zone-0") ? 1 : 0).subList(0, stoppedCount));

    waitForState(JobState.SUCCEEDED);
  }

  private boolean hasLoadedBlock() {
    return job.blocks.values().stream().anyMatch(block -> block.info.recordCount() > 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED", "CLIENT"})
  void loadsOnAQuarterOfTheMachines(Location location) {
    startWithStoppedWorkers(40, 30);
    submitJob(SMALL_SHAPE, location, 0.5);
    job.spec = job.spec.toBuilder().inputReplicas(location == Location.SHARED ? 3 : 2).build();

    waitForState(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"SHARED, 12", "CLIENT, 11"})
  void acceptsAJobOnceTheMachinesThatItsPlanNeedsReturn(Location location, int stoppedCount) {
    startWithStoppedWorkers(16, stoppedCount);
    submitJob(LARGE_SHAPE, location, 0.9);
    loop.advanceTime(30_000);
    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);
    stoppedWorkers.forEach(cluster::restartWorker);

    assertJobSucceeds();
  }

  /** No machine count with the reduced load's share for blocks holds the plan's 8 copies. */
  @ParameterizedTest
  @CsvSource({"SHARED, 37", "CLIENT, 35"})
  void loadsAgainForAPlanThatNeedsASmallerShare(Location location, int stoppedCount) {
    startWithStoppedWorkers(40, stoppedCount);
    submitJob(new JobShape(2, 8, 4, 100, true, 8), location, 0.9);
    loop.advanceTime(30_000);
    assertThat(getEntry().getState()).isEqualTo(JobState.LOADING);
    stoppedWorkers.forEach(cluster::restartWorker);

    assertJobSucceeds();
  }

  @ParameterizedTest
  @CsvSource({"SHARED, 13", "CLIENT, 11", "CLIENT, 13"})
  void namesTheMachinesThatAJobLacks(Location location, int stoppedCount) {
    startWithStoppedWorkers(16, stoppedCount);
    submitJob(LARGE_SHAPE, location, 0.9);
    job.allowedRefusals.add(ErrorCode.INSUFFICIENT_WORKERS);

    waitForState(JobState.REFUSED);
    assertThat(getEntry().getReason().code()).isEqualTo(ErrorCode.INSUFFICIENT_WORKERS);
  }

  @ParameterizedTest
  @CsvSource({"SHARED, 12", "SHARED, 13", "SHARED, 14", "CLIENT, 11", "CLIENT, 12"})
  void successorKeepsTheCapBesideTheBlocksOfAReducedLoad(Location location, int stoppedCount) {
    startWithStoppedWorkers(16, stoppedCount);
    submitJob(LARGE_SHAPE, location, 0.9);
    loop.advanceTime(30_000);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    stoppedWorkers.forEach(cluster::restartWorker);

    assertJobSucceeds();
  }
}
