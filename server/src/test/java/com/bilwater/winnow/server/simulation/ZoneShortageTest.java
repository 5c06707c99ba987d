package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second zone that is up, but cannot take its replicas, fails no accepted job. */
class ZoneShortageTest extends ZoneScenario {
  private static final long ROW_COUNT = 2_000_000;

  /** The result has half of the input's records, and the manifests are stored in blocks. */
  private static final JobShape SHAPE = new JobShape(2, 12, 12, 50, false, 20_000);

  private void acceptJob(double fraction, long taskMillis) {
    delayTasks(_ -> true, taskMillis);
    submitJob(SHAPE, ROW_COUNT, fraction);
    waitForAcceptance();
  }

  private void cutZones() {
    Set<String> first = listAddresses(0);
    Set<String> second = listAddresses(1);
    cluster.network.partitions.add(new SimulatedNetwork.Partition(first, second));
    cluster.network.partitions.add(new SimulatedNetwork.Partition(second, first));
  }

  private Set<String> listAddresses(int zoneIndex) {
    return listZone(zoneIndex).stream().map(worker -> worker.address).collect(Collectors.toSet());
  }

  private void fillSecondZone(int faultCount) {
    listZone(1).forEach(worker -> worker.disk.fullFaultCount = faultCount);
  }

  private void assertShortfallIsReported() {
    assertThat(job.essentialBlocks).anyMatch(block -> !spansZones(block));
    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");
    assertThat(cluster.coordinator.leader.getFleet().countUnderReplicatedBlocks()).isPositive();
  }

  private void assertPublishesInOneZone() {
    assertThat(loop.runUntil(() -> getEntry().isFinished(), 1_200_000)).isTrue();
    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertShortfallIsReported();
  }

  private void assertShortfallIsRepaired() {
    loop.advanceTime(60_000);
    assertEssentialBlocksSpanZones();
    assertThat(runCheck().underReplicatedJobIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesBesideTheLastWorkerOfAZone(boolean driverReplaced) {
    startZones(32, index -> index % 2);
    acceptJob(0.8, 1000);
    List<SimulatedWorker> lostWorkers = listZone(1).subList(1, 16);
    lostWorkers.forEach(faults::destroyWorker);
    if (driverReplaced && getDriverHost().isAlive()) {
      getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    }
    assertPublishesInOneZone();

    lostWorkers.forEach(cluster::restartWorker);
    assertShortfallIsRepaired();
  }

  @Test
  void publishesBesideTheFirstWorkerOfAZone() {
    startZones(17, _ -> 0);
    acceptJob(0.8, 5000);
    cluster.restartInZone(cluster.getWorker("worker-16"), "zone-1");

    assertJobSucceeds();
  }

  @Test
  void repairsTheInputInOneZoneWhileTheRoundsProgress() {
    startZones(32, index -> index % 2);
    acceptJob(0.8, 60_000);
    listZone(1).subList(1, 16).forEach(faults::destroyWorker);
    loop.advanceTime(10_000);

    assertThat(job.essentialBlocks).allMatch(block -> getHolders(block).size() >= 2);
  }

  @ParameterizedTest
  @CsvSource({"6, 2, 1", "6, 3, 1", "8, 7, 1", "32, 2, 0.8"})
  void publishesOnOneSideOfACut(int machineCount, int secondZoneStride, double fraction) {
    startZones(machineCount, index -> index % secondZoneStride == 1 ? 1 : 0);
    acceptJob(fraction, 1000);
    cutZones();
    assertPublishesInOneZone();

    cluster.network.partitions.clear();
    assertShortfallIsRepaired();
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 14, 23})
  void blamesACutOnTheZonesAndFindsAHostForTheNextDriver(int machineCount) {
    startZones(machineCount, index -> index <= machineCount / 2 ? 0 : 1);
    acceptJob(1, 10_000);
    cutZones();
    loop.advanceTime(20_000);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();

    assertPublishesInOneZone();
    assertThat(getEntry().events())
        .anyMatch(event -> event.message().contains("zones zone-0 and zone-1 cannot reach"));
  }

  @Test
  void publishesBesideAZoneWithFullDisks() {
    startZones(8, index -> index % 2);
    acceptJob(1, 1000);
    fillSecondZone(1);
    assertPublishesInOneZone();

    fillSecondZone(0);
    assertShortfallIsRepaired();
  }

  @Test
  void driverCopiesItsBlocksOnceTheSecondZoneHasRoom() {
    startZones(32, index -> index % 2);
    acceptJob(0.8, 300_000);
    List<SimulatedWorker> lostWorkers = listZone(1).subList(1, 16);
    lostWorkers.forEach(faults::destroyWorker);
    loop.advanceTime(40_000);
    assertShortfallIsReported();

    lostWorkers.forEach(cluster::restartWorker);
    assertShortfallIsRepaired();
    assertThat(getEntry().isFinished()).isFalse();
  }

  @Test
  void acceptsNoJobOnOneSideOfACut() {
    startZones(6, index -> index % 2);
    cutZones();
    submitJob(SHAPE, ROW_COUNT, 1);
    loop.advanceTime(60_000);
    assertThat(job.input.accepted).isFalse();

    cluster.network.partitions.clear();
    waitForAcceptance();
    assertEssentialBlocksSpanZones();
  }
}
