package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.util.List;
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

  @Test
  void leavesTheLargestRackIfOnlyTheOthersHaveTheWholeInput() {
    loadOnUnequalRacks();

    cutRack("rack-0");

    assertJobEndsWithoutFailure();
  }

  @Test
  void returnsToTheLargestRackIfTheOthersCannotRunTheJob() {
    loadOnUnequalRacks();
    cutRack("rack-0");
    waitUntil(
        "the driver leaves the largest rack",
        () -> getEntry().events().getLast().message().contains("cannot reach the job's input"));

    cluster.getWorkers().stream()
        .filter(worker -> !worker.info.rack().equals("rack-0") && !worker.equals(getDriverHost()))
        .toList()
        .forEach(faults::destroyWorker);

    assertThat(loop.runUntil(() -> getDriverRack().equals("rack-0"), 300_000)).isTrue();
  }

  private void loadOnUnequalRacks() {
    startRacks(9, 3);
    for (int index : List.of(7, 8)) {
      cluster.restartInRack(cluster.getWorker(cluster.addresses.get(index)), "rack-0");
    }
    loop.advanceTime(10_000);
    cluster.driverSettings =
        new DriverSettings(120_000, 1_000_000, DriverSettings.DEFAULTS.requestLimits());
    delayTasks(_ -> true, 10_000);
    submitJob(SHAPE, 20_000_000, 0.9);
    waitForAcceptance();
    Set<String> largeRack = listAddresses("rack-0"::equals);
    assertThat(largeRack).hasSize(5);
    assertThat(job.essentialBlocks)
        .anyMatch(
            block ->
                getHolders(block).stream().noneMatch(holder -> largeRack.contains(holder.address)));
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
