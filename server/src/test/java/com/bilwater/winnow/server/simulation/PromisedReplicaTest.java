package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.SettingsOverrides;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A commit counts only replicas that exist, and the input keeps those that it was accepted with.
 */
class PromisedReplicaTest extends ScriptedScenario {
  private static final JobShape SHAPE = new JobShape(2, 6, 2, 10, false, 8);

  private void acceptWithThreeReplicas(long taskMillis) {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, taskMillis);
    submitJob(SHAPE, 6_000_000, 1);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    waitForAcceptance();
  }

  @Test
  void stallKeepsTheThirdReplica() {
    acceptWithThreeReplicas(1000);
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    loop.advanceTime(40_000);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();

    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount--);
    assertJobSucceeds();
  }

  /** Four of the six machines have room for the plan, but not beside a third input replica. */
  private List<SimulatedWorker> acceptUnderCapAndChooseTwoWorkers(JobShape shape) {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 10_000);
    submitJob(shape, 6_000_000, 0.9);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    waitForAcceptance();
    return cluster.getWorkers().stream()
        .filter(worker -> !worker.equals(getDriverHost()))
        .limit(2)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"20, -1", "20, 0", "20, 9000", "26, -1"})
  void cappedJobSucceedsAfterTwoLosses(int samplePercent, long driverStopMillis) {
    acceptUnderCapAndChooseTwoWorkers(new JobShape(2, 24, 12, samplePercent, false, 8))
        .forEach(faults::destroyWorker);
    if (driverStopMillis >= 0) {
      loop.advanceTime(driverStopMillis);
      getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    }

    assertThat(loop.runUntil(() -> getEntry().isFinished(), 1_200_000)).isTrue();
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {26, 34})
  void outageUnderACapDeletesNoThirdReplica(int samplePercent) {
    List<SimulatedWorker> stoppedWorkers =
        acceptUnderCapAndChooseTwoWorkers(new JobShape(2, 24, 12, samplePercent, false, 8));
    List<SimulatedBlock> inputBlocks = List.copyOf(job.essentialBlocks);
    stoppedWorkers.forEach(SimulatedWorker::killProcess);
    for (int second = 0; second < 200 && !getEntry().isFinished(); second++) {
      assertThat(inputBlocks)
          .allMatch(block -> block.countMachines(replica -> replica.durable) >= 3);
      loop.advanceTime(1000);
    }

    stoppedWorkers.forEach(cluster::restartWorker);
    assertJobSucceeds();
  }

  @Test
  void jobThatFitsOnlyWithTwoReplicasWaitsForAMachine() {
    List<SimulatedWorker> lostWorkers =
        acceptUnderCapAndChooseTwoWorkers(new JobShape(2, 24, 12, 34, false, 8));
    List<SimulatedBlock> intactBlocks =
        job.essentialBlocks.stream()
            .filter(block -> getHolders(block).stream().noneMatch(lostWorkers::contains))
            .toList();
    lostWorkers.forEach(faults::destroyWorker);
    loop.advanceTime(3 * HostedDriver.SETTINGS.waitTimeoutMillis());
    assertThat(intactBlocks).isNotEmpty().allMatch(block -> getHolders(block).size() >= 3);
    assertThat(getDriverHost().drivers.get(getEntry().getLease()).getProgress().waitingFor())
        .contains("beside 3 input replicas");

    lostWorkers.forEach(cluster::restartWorker);
    assertJobSucceeds();
  }

  /** Returns three workers without which the cap holds two input replicas, but not three. */
  private List<SimulatedWorker> acceptUnderTightCapAndChooseThreeWorkers() {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 10_000);
    submitJob(new JobShape(2, 48, 2, 1, false, 8), 6_000_000, 0.5);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    waitForAcceptance();
    delayTasks(_ -> true, 300_000);
    return cluster.getWorkers().stream()
        .filter(worker -> !worker.equals(getDriverHost()))
        .limit(3)
        .toList();
  }

  private long countBlocksWithHolders(List<SimulatedBlock> blocks, int holderCount) {
    return blocks.stream().filter(block -> getHolders(block).size() == holderCount).count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirdReplicasAreEvictedForMissingSecondReplicas(boolean driverReplaced) {
    List<SimulatedWorker> lostWorkers = acceptUnderTightCapAndChooseThreeWorkers();
    List<SimulatedBlock> inputBlocks = List.copyOf(job.essentialBlocks);
    for (SimulatedWorker worker : lostWorkers) {
      faults.destroyWorker(worker);
      loop.advanceTime(15_000);
    }
    long singleReplicaCount = countBlocksWithHolders(inputBlocks, 1);
    long thirdReplicaCount = countBlocksWithHolders(inputBlocks, 3);
    assertThat(singleReplicaCount).isPositive();
    if (driverReplaced) {
      getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    }

    loop.advanceTime(60_000);
    assertThat(inputBlocks).allMatch(block -> getHolders(block).size() >= 2);
    assertThat(thirdReplicaCount - countBlocksWithHolders(inputBlocks, 3))
        .isLessThanOrEqualTo(singleReplicaCount);

    lostWorkers.forEach(cluster::restartWorker);
    loop.advanceTime(30_000);
    assertThat(inputBlocks).allMatch(block -> getHolders(block).size() >= 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDisksEvictThirdReplicasOnlyWhileThatFreesSpace(boolean spaceFreed) {
    List<SimulatedBlock> inputBlocks = loseTwoHoldersBesideFullDisks(0, spaceFreed);
    long thirdReplicaCount = countBlocksWithHolders(inputBlocks, 3);
    assertThat(countBlocksWithHolders(inputBlocks, 1)).isPositive();
    loop.advanceTime(55_000);

    if (spaceFreed) {
      assertThat(inputBlocks).allMatch(block -> getHolders(block).size() >= 2);
    } else {
      assertThat(thirdReplicaCount - countBlocksWithHolders(inputBlocks, 3))
          .isLessThanOrEqualTo(cluster.getWorkers().size() - 2);
    }
  }

  @Test
  void disksBelowTheirHeadroomEvictEnoughThirdReplicasOrNone() {
    List<SimulatedBlock> inputBlocks = loseTwoHoldersBesideFullDisks(64 << 20, true);
    long thirdReplicaCount = countBlocksWithHolders(inputBlocks, 3);
    long singleReplicaCount = countBlocksWithHolders(inputBlocks, 1);
    loop.advanceTime(55_000);

    assertThat(inputBlocks)
        .satisfiesAnyOf(
            _ -> assertThat(countBlocksWithHolders(inputBlocks, 3)).isEqualTo(thirdReplicaCount),
            _ -> assertThat(countBlocksWithHolders(inputBlocks, 1)).isLessThan(singleReplicaCount));
  }

  @Test
  void deficitThatThirdReplicasCoverYieldsSecondReplicas() {
    List<SimulatedBlock> inputBlocks = loseTwoHoldersBesideFullDisks(10 << 20, true);
    assertThat(countBlocksWithHolders(inputBlocks, 1)).isPositive();
    loop.advanceTime(55_000);

    assertThat(inputBlocks).allMatch(block -> getHolders(block).size() >= 2);
  }

  @Test
  void deficitThatExceedsTheThirdReplicasEvictsNone() {
    List<SimulatedBlock> inputBlocks = loseTwoHoldersBesideFullDisks(1L << 32, true);
    long thirdReplicaCount = countBlocksWithHolders(inputBlocks, 3);
    loop.advanceTime(30_000);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    loop.advanceTime(28_000);

    assertThat(countBlocksWithHolders(inputBlocks, 3)).isEqualTo(thirdReplicaCount);
  }

  @ParameterizedTest
  @CsvSource({"40, 150", "40, 400", "40, 1100", "64, 400"})
  void failedCopiesDoNotReduceTheDeficitThatAnEvictionCovers(long deficitMib, int copyDelayMillis) {
    List<SimulatedBlock> inputBlocks = loseTwoHoldersBesideFullDisks(deficitMib << 20, true);
    List<List<SimulatedWorker>> initialHolders =
        inputBlocks.stream().map(this::getHolders).toList();
    cluster.network.delayRule =
        (_, _, message) -> message instanceof BlockMessage.StoreBlock ? copyDelayMillis : 0;
    loop.advanceTime(55_000);

    List<SimulatedWorker> evictingWorkers = new ArrayList<>();
    for (int index = 0; index < inputBlocks.size(); index++) {
      List<SimulatedWorker> holders = getHolders(inputBlocks.get(index));
      initialHolders.get(index).stream()
          .filter(worker -> !holders.contains(worker))
          .forEach(evictingWorkers::add);
    }
    assertThat(evictingWorkers.stream().map(worker -> worker.disk.getSignedFreeBytes()))
        .isNotEmpty()
        .allMatch(freeBytes -> freeBytes >= 0);
  }

  /** On a real disk, a copy that does not fit takes the space of the others before it fails. */
  @Test
  void evictedSpaceReceivesOnlyTheCopiesThatFit() {
    loseTwoHoldersBesideFullDisks(20 << 20, true);
    List<SimulatedWorker> survivors =
        cluster.getWorkers().stream()
            .filter(worker -> worker.disk.getSignedFreeBytes() < 0)
            .toList();
    Predicate<SimulatedWorker> hasSpace =
        worker -> survivors.contains(worker) && worker.disk.getFreeBytes() > 0;
    waitUntil("an eviction frees space", () -> cluster.getWorkers().stream().anyMatch(hasSpace));
    SimulatedWorker target =
        cluster.getWorkers().stream().filter(hasSpace).findFirst().orElseThrow();
    sentMessages.clear();
    loop.advanceTime(5000);

    assertThat(sentMessages)
        .filteredOn(sent -> sent.source().equals(target.address))
        .extracting(SentMessage::message)
        .anyMatch(reply -> reply instanceof BlockMessage.StoreOutcome outcome && outcome.stored())
        .noneMatch(reply -> DriverContext.hasCode(reply, ErrorCode.INSUFFICIENT_DISK));
  }

  /** Returns the input blocks. Each disk must free {@code deficitBytes} before it has room. */
  private List<SimulatedBlock> loseTwoHoldersBesideFullDisks(
      long deficitBytes, boolean spaceFreed) {
    startCluster(8, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 300_000);
    submitJob(SHAPE, 60_000_000, 1);
    job.spec = job.spec.toBuilder().inputReplicas(3).build();
    waitForAcceptance();
    List<SimulatedBlock> inputBlocks = List.copyOf(job.essentialBlocks);
    List<SimulatedWorker> lostWorkers =
        getHolders(inputBlocks.getFirst()).stream()
            .filter(worker -> !worker.equals(getDriverHost()))
            .limit(2)
            .toList();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker.disk.capacityBytes = worker.disk.getStoredBytes() - deficitBytes;
      worker.disk.fullFaultCount = spaceFreed ? 0 : 1;
    }
    lostWorkers.forEach(faults::destroyWorker);
    return inputBlocks;
  }

  @Test
  void shortOutageUnderATightCapEvictsNoThirdReplica() {
    List<SimulatedWorker> stoppedWorkers = acceptUnderTightCapAndChooseThreeWorkers();
    List<SimulatedBlock> inputBlocks = List.copyOf(job.essentialBlocks);
    stoppedWorkers.forEach(SimulatedWorker::killProcess);
    loop.advanceTime(18_000);

    assertThat(inputBlocks)
        .allMatch(block -> block.countMachines(replica -> replica.durable) >= 3)
        .anyMatch(
            block ->
                getHolders(block).stream()
                        .filter(holder -> !stoppedWorkers.contains(holder))
                        .count()
                    == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underReplicatedInputPreventsAPurgeOnlyIfABlockIsLost(boolean blockLost) {
    List<SimulatedWorker> lostWorkers =
        acceptUnderCapAndChooseTwoWorkers(new JobShape(2, 24, 12, 20, false, 8));
    delayTasks(_ -> true, 300_000);
    lostWorkers.forEach(faults::destroyWorker);
    loop.advanceTime(20_000);
    if (blockLost) {
      SimulatedBlock block = job.essentialBlocks.iterator().next();
      getHolders(block).forEach(holder -> block.corruptReplica(holder.disk));
    }
    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");

    Throwable refusal =
        catchThrowable(() -> cluster.coordinator.leader.getAudit().purgeQuarantines(_ -> {}));
    assertThat(refusal != null).as("refusal=%s", refusal).isEqualTo(blockLost);
  }

  @Test
  void thirdReplicasAreRecreatedOnceTheLostMachinesAreReplaced() {
    List<SimulatedWorker> lostWorkers =
        acceptUnderCapAndChooseTwoWorkers(new JobShape(2, 24, 12, 20, false, 8));
    List<SimulatedBlock> inputBlocks = List.copyOf(job.essentialBlocks);
    delayTasks(_ -> true, 300_000);
    lostWorkers.forEach(faults::destroyWorker);
    loop.advanceTime(20_000);
    assertThat(inputBlocks)
        .allMatch(block -> getHolders(block).size() >= 2)
        .anyMatch(block -> getHolders(block).size() == 2);
    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");

    lostWorkers.forEach(cluster::restartWorker);
    loop.advanceTime(30_000);
    assertThat(inputBlocks).allMatch(block -> getHolders(block).size() >= 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void successorKeepsTheReplicaCountOfTheAcceptance(int replicaCount) {
    startCluster(6, 1, LARGE_DISK_BYTES);
    delayTasks(_ -> true, 20_000);
    setInputReplicas(replicaCount);
    submitJob(SHAPE, 6_000_000, 1);
    waitForAcceptance();
    setInputReplicas(5 - replicaCount);
    getDriverHost().drivers.get(getEntry().getLease()).stopDriver();
    loop.advanceTime(10_000);
    cluster.getWorkers().forEach(worker -> worker.disk.fullFaultCount++);
    loop.advanceTime(60_000);

    assertThat(haveReplicaCount(job.essentialBlocks, replicaCount)).isTrue();
  }

  private void setInputReplicas(int replicaCount) {
    cluster.checker.applyRecord(
        new CatalogRecord.ConfigureCluster(
            new SettingsOverrides(null, null, null, null, null, replicaCount)),
        new LogTime(loop.getTimeMillis(), cluster.catalog.getClusterMillis()));
  }

  @Test
  void checkWaitsForTheThirdReplica() {
    acceptWithThreeReplicas(300_000);
    SimulatedWorker holder = getHolders(job.essentialBlocks.iterator().next()).getLast();
    cluster.network.delayRule =
        (_, _, message) -> message instanceof BlockMessage.StoreBlock ? 3000 : 0;
    faults.destroyWorker(holder);
    cluster.restartWorker(holder);

    assertThat(runCheck().underReplicatedJobIds()).isEmpty();
    assertThat(job.essentialBlocks).allMatch(block -> getHolders(block).size() >= 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void acceptanceReplacesTheReplicasThatAreLostWhileItsManifestIsStored(int lostCount) {
    startCluster(12, 1, LARGE_DISK_BYTES);
    cluster.layoutBytes = 100_000;
    delayTasks(_ -> true, 60_000);
    cluster.network.delayRule =
        (_, _, message) ->
            switch (message) {
              case BlockMessage.PutRawBlock _ -> 300;
              case BlockMessage.StoreBlock store
                  when job.blocks.get(store.blockId()).manifestBytes.length == 0 ->
                  2000;
              default -> 0;
            };
    submitJob(SHAPE, 20_000_000, 1);
    waitUntil(
        "the manifest is sent", () -> getMessages(BlockMessage.PutRawBlock.class).count() > 0);
    List<SimulatedWorker> holders =
        job.blocks.values().stream()
            .map(this::getHolders)
            .filter(workers -> workers.size() == 2 && !workers.contains(getDriverHost()))
            .findFirst()
            .orElseThrow();
    for (SimulatedWorker holder : holders.subList(0, lostCount)) {
      faults.destroyWorker(holder);
      // The simulated network has no idle connections that could break.
      getDriverHost().drivers.get(getEntry().getLease()).handleDisconnect(holder.address);
    }
    waitForAcceptance();

    assertThat(job.essentialBlocks).allMatch(block -> getHolders(block).size() >= 2);
  }
}
