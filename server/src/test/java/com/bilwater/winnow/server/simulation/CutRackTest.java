package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Accepted jobs succeed while one rack reaches only the coordinators. */
class CutRackTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(3, 8, 2, 2, false, 8);

  @ParameterizedTest
  @CsvSource({"9, 3", "11, 3", "9, 2"})
  void movesTheDriverToTheLargerSide(int machineCount, int rackCount) {
    startRacks(machineCount, rackCount);
    submitJob(SHAPE, 2_000_000, 6.0 / machineCount);
    waitForAcceptance();
    String rack = getDriverHost().info.rack();
    assertThat(listAddresses(rack::equals)).hasSizeLessThanOrEqualTo(machineCount / 2);
    delayTasks(_ -> true, 10_000);

    cutRack(rack);

    assertJobEndsWithoutFailure();
    assertThat(getEntry().events()).anyMatch(event -> event.message().contains("on a broken path"));
  }

  @Test
  void keepsTheDriverOnTheOnlySideThatHasItsInput() {
    loadOnOneSide();

    faults.destroyWorker(getDriverHost());

    assertJobEndsWithoutFailure();
  }

  @Test
  void returnsTheDriverToItsInputAfterAFailover() {
    loadOnOneSide();
    String rack = getDriverHost().info.rack();

    faults.destroyWorker(getDriverHost());
    faults.replaceLeader(500);
    assertThat(loop.runUntil(() -> !getDriverRack().equals(rack), 120_000)).isTrue();

    assertJobEndsWithoutFailure();
  }

  private String getDriverRack() {
    String workerId = getEntry().driver().host().workerId();
    return cluster.catalog.getWorkers().findWorker(workerId).getInfo().rack();
  }

  private void loadOnOneSide() {
    startRacks(8, 2);
    cutRack("rack-0");
    loop.advanceTime(20_000);
    delayTasks(_ -> true, 10_000);
    submitJob(SHAPE, 2_000_000, 1);
    waitForAcceptance();
    assertThat(job.essentialBlocks.stream().flatMap(block -> getHolders(block).stream()))
        .isNotEmpty()
        .allMatch(holder -> holder.info.rack().equals(getDriverHost().info.rack()));
  }

  private void startRacks(int machineCount, int rackCount) {
    startCluster(new SimulatedCluster.Topology(machineCount, 1, rackCount, 1, LARGE_DISK_BYTES));
    loop.advanceTime(10_000);
  }

  private void cutRack(String rack) {
    Set<String> inside = listAddresses(rack::equals);
    Set<String> outside = listAddresses(Predicate.not(rack::equals));
    cluster.network.partitions.add(new SimulatedNetwork.Partition(inside, outside));
    cluster.network.partitions.add(new SimulatedNetwork.Partition(outside, inside));
  }

  private void assertJobEndsWithoutFailure() {
    assertThat(loop.runUntil(() -> getEntry().isFinished(), 1_200_000)).isTrue();
    assertThat(getEntry().getReason()).isNull();
  }

  private Set<String> listAddresses(Predicate<String> rackFilter) {
    return cluster.getWorkers().stream()
        .filter(worker -> rackFilter.test(worker.info.rack()))
        .map(worker -> worker.address)
        .collect(Collectors.toSet());
  }
}
