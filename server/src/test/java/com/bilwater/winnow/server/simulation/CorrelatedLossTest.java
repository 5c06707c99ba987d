package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones, and pairs of machines, that are lost at once. Each source is deleted upon acceptance. */
class CorrelatedLossTest extends ZoneScenario {
  private static final JobShape SHAPE = new JobShape(3, 24, 12, 20, false, 8);
  private static final long ROW_COUNT = 20_000_000;

  @ParameterizedTest
  @CsvSource({
    "6, 2, 0, 1",
    "12, 2, 1, 1",
    "20, 3, 2, 1",
    "40, 2, 0, 0.5",
    "42, 3, 1, 0.4",
    "23, 5, 4, 1"
  })
  void jobSurvivesAZoneThatIsLostAtAcceptance(
      int machineCount, int zoneCount, int lostIndex, double fraction) {
    startZones(machineCount, index -> index % zoneCount);
    submitJob(SHAPE, ROW_COUNT, fraction);
    waitForAcceptance();
    assertEssentialBlocksSpanZones();

    listZone(lostIndex).forEach(faults::destroyWorker);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void jobSurvivesAZoneThatIsLostAfterARoundWithStoredManifests(int roundCount) {
    startZones(16, index -> index % 2);
    submitJob(new JobShape(3, 24, 12, 20, false, 20_000), ROW_COUNT, 1);
    waitForAcceptance();
    waitUntil(
        "the round is committed",
        () -> getEntry().isFinished() || getEntry().execution().manifests().size() > roundCount);
    assertEssentialBlocksSpanZones();

    String driverZone = getEntry().driver().host() == null ? "zone-0" : getDriverHost().info.zone();
    listZone(driverZone.equals("zone-0") ? 0 : 1).forEach(faults::destroyWorker);
    assertJobSucceeds();
  }

  @Test
  void smallZoneHoldsACopyOfEverything() {
    startZones(24, index -> index < 2 ? 0 : 1);
    submitJob(SHAPE, ROW_COUNT, 1);
    waitForAcceptance();
    assertEssentialBlocksSpanZones();

    assertJobSucceeds();
    assertEssentialBlocksSpanZones();
  }

  @Test
  void admissionNamesTheFractionAtWhichASmallZoneHoldsACopy() {
    startZones(24, index -> index < 6 ? 0 : 1);
    submitJob(SHAPE, ROW_COUNT, 0.25);
    job.allowedRefusals.add(ErrorCode.INPUT_FRACTION_EXCEEDED);
    cluster.checker.checkTermination();
    assertThat(getEntry().getState()).isEqualTo(JobState.REFUSED);
    String message = getEntry().getReason().message();
    assertThat(message).contains("12 in reserve", "one zone has more machines");

    double fraction =
        Double.parseDouble(message.replaceAll(".*--max-input-fraction ([0-9.]+) .*", "$1"));
    submitJob(SHAPE, ROW_COUNT, fraction);
    waitForAcceptance();
    assertEssentialBlocksSpanZones();
    assertJobSucceeds();
  }

  @Test
  void acceptanceWaitsForAZoneWithFullDisks() {
    startZones(8, index -> index % 2);
    listZone(1).forEach(worker -> worker.disk.fullFaultCount++);
    submitJob(SHAPE, ROW_COUNT, 1);
    loop.advanceTime(30_000);
    assertThat(job.input.accepted).isFalse();

    listZone(1).forEach(worker -> worker.disk.fullFaultCount--);
    waitForAcceptance();
    assertEssentialBlocksSpanZones();
    assertJobSucceeds();
  }

  @Test
  void inputThatWasAcceptedInOneZoneIsCopiedWhenTheOtherReturns() {
    startZones(8, index -> index % 2);
    cluster.driverSettings =
        new DriverSettings(120_000, 1_000_000, DriverSettings.DEFAULTS.requestLimits());
    listZone(1).forEach(SimulatedWorker::killProcess);
    delayTasks(_ -> true, 60_000);
    submitJob(new JobShape(1, 4, 1, 100, false, 8), ROW_COUNT, 1);
    waitForAcceptance();
    assertThat(job.essentialBlocks).noneMatch(this::spansZones);
    assertThat(getEntry().execution().acceptance().input().notes())
        .anyMatch(note -> note.contains("one zone"));

    listZone(1).forEach(cluster::restartWorker);
    loop.advanceTime(10_000);
    assertThat(getEntry().isFinished()).isFalse();
    assertEssentialBlocksSpanZones();
  }

  @Test
  void resultThatWasPublishedInOneZoneIsCopiedWhenTheOtherReturns() {
    startZones(8, index -> index % 2);
    listZone(1).forEach(SimulatedWorker::killProcess);
    submitJob(SHAPE, ROW_COUNT, 1);
    assertJobSucceeds();
    assertThat(job.essentialBlocks).isNotEmpty().noneMatch(this::spansZones);

    listZone(1).forEach(cluster::restartWorker);
    loop.advanceTime(120_000);
    assertEssentialBlocksSpanZones();
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  /** Destroys two holders of one block, which is the worst choice of two machines. */
  @ParameterizedTest
  @CsvSource({"5, 1, true", "12, 1, false", "40, 0.4, true", "21, 0.6, false"})
  void threeInputReplicasSurviveTwoMachinesAtAcceptance(
      int machineCount, double fraction, boolean clusterSetting) {
    startCluster(machineCount, 1, LARGE_DISK_BYTES);
    submitJob(new JobShape(3, 24, 12, 20, false, 20_000), ROW_COUNT, fraction);
    if (clusterSetting) {
      cluster.checker.applyRecord(
          new CatalogRecord.ConfigureCluster(
              new SettingsOverrides(null, null, null, null, null, 3)),
          new LogTime(loop.getTimeMillis(), cluster.catalog.getClusterMillis()));
    } else {
      job.spec = job.spec.toBuilder().inputReplicas(3).build();
    }
    waitForAcceptance();
    assertThat(job.essentialBlocks)
        .isNotEmpty()
        .allMatch(block -> block.countMachines(replica -> replica.durable) >= 3);

    getHolders(job.essentialBlocks.iterator().next()).subList(0, 2).forEach(faults::destroyWorker);
    assertJobSucceeds();
  }

  @Test
  void threeInputReplicasWaitForAThirdMachine() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    SimulatedWorker stoppedWorker = cluster.getWorker("worker-2");
    stoppedWorker.killProcess();
    submitJob(SHAPE, ROW_COUNT, 1);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    loop.advanceTime(60_000);
    assertThat(job.input.accepted).isFalse();

    cluster.restartWorker(stoppedWorker);
    waitForAcceptance();
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
    assertJobSucceeds();
  }

  @Test
  void defaultThirdReplicaFollowsAcceptanceWithinSeconds() {
    startCluster(20, 1, LARGE_DISK_BYTES);
    cluster.driverSettings = DriverSettings.DEFAULTS;
    delayTasks(_ -> true, 60_000);
    submitJob(SHAPE, ROW_COUNT, 1);
    waitForAcceptance();
    loop.advanceTime(5000);

    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @Test
  void defaultThirdReplicaWaitsAtMostAMinuteForBusyWorkers() {
    startCluster(6, 1, LARGE_DISK_BYTES);
    cluster.driverSettings = DriverSettings.DEFAULTS;
    submitJob(SHAPE, ROW_COUNT, 1);
    SimulatedJob firstJob = job;
    submitJob(SHAPE, ROW_COUNT, 1);
    delayTasks(_ -> true, 200_000);
    waitUntil("the first job is accepted", () -> firstJob.input.accepted || job.input.accepted);
    SimulatedJob acceptedJob = firstJob.input.accepted ? firstJob : job;
    loop.advanceTime(30_000);
    assertThat(haveReplicaCount(acceptedJob.essentialBlocks, 3)).isFalse();

    loop.advanceTime(40_000);
    assertThat(haveReplicaCount(acceptedJob.essentialBlocks, 3)).isTrue();
  }
}
