package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the two holders of a running job's only input block. */
class InputReplicaTest extends ScriptedScenario {
  private SimulatedBlock block;

  /** Does not host the driver. */
  private SimulatedWorker firstHolder;

  private SimulatedWorker secondHolder;

  private void startJob(int machineCount) {
    startCluster(machineCount, 1, LARGE_DISK_BYTES);
    cluster.driverSettings =
        new DriverSettings(120_000, 1_000_000, DriverSettings.DEFAULTS.requestLimits());
    delayTasks(_ -> true, 60_000);
    submitJob(new JobShape(1, 1, 1, 10, false, 8), 300_000, 1);
    waitForAcceptance();
    loop.advanceTime(1000);
    assertThat(job.essentialBlocks).hasSize(1);
    block = job.essentialBlocks.iterator().next();
    List<SimulatedWorker> holders = new ArrayList<>(getHolders(block));
    assertThat(holders).hasSize(2);
    holders.sort(Comparator.comparing(getDriverHost()::equals));
    firstHolder = holders.getFirst();
    secondHolder = holders.getLast();
  }

  @Test
  void copiesABlockWhoseHolderMovesToTheMachineOfTheOther() {
    startJob(3);
    firstHolder.killProcess();
    firstHolder.disk.machineId = secondHolder.disk.machineId;
    cluster.restartWorker(firstHolder);
    assertThat(countDurableMachines()).isEqualTo(1);

    loop.advanceTime(5000);
    assertThat(countDurableMachines()).isEqualTo(2);
  }

  @Test
  void driverSurvivesRepeatedMovesOfAWorker() {
    startJob(4);
    int epoch = getEntry().driver().epoch();
    for (int moveCount = 0; moveCount < 25; moveCount++) {
      cluster.getWorker(firstHolder.address).killProcess();
      firstHolder.disk.machineId = "moved-" + moveCount;
      cluster.restartWorker(firstHolder);
      loop.advanceTime(2000);
      assertThat(
              cluster.catalog.getWorkers().findWorker(firstHolder.info.id()).getInfo().machineId())
          .isEqualTo(firstHolder.disk.machineId);
    }

    assertThat(getEntry().driver().epoch()).isEqualTo(epoch);
    assertThat(countDurableMachines()).isGreaterThanOrEqualTo(2);
    assertJobSucceeds();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void rollingReinstallKeepsTheInput(int machineCount) {
    startJob(machineCount);
    reinstallWorkers();

    assertThat(block.lostReplicaCount).isGreaterThanOrEqualTo(2);
    assertThat(countDurableMachines()).isGreaterThanOrEqualTo(2);
    assertJobSucceeds();
  }

  @Test
  void checkListsAJobWhoseInputCannotBeCopied() {
    startJob(2);
    faults.destroyWorker(firstHolder);

    assertThat(runCheck().underReplicatedJobIds()).containsExactly("1");
    assertThat(cluster.coordinator.leader.getFleet().countUnderReplicatedBlocks()).isPositive();
  }

  @Test
  void copiesABlockFromAFailingDisk() {
    startJob(4);
    WorkerFault.DISK_ERRORS.injectInto(firstHolder.health);
    block.corruptReplica(firstHolder.disk);

    loop.advanceTime(5000);
    assertThat(firstHolder.storage.damageCount).isZero();
    assertThat(countDurableMachines()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void copiesABlockThatItsHolderFindsDamaged(int machineCount) {
    startJob(machineCount);
    block.corruptReplica(firstHolder.disk);
    assertThat(firstHolder.storage.verifyReplica(block)).isFalse();

    loop.advanceTime(5000);
    assertThat(countDurableMachines()).isEqualTo(2);
  }

  @Test
  void checkFindsAndRepairsACorruptReplica() {
    startJob(4);
    block.corruptReplica(firstHolder.disk);
    loop.advanceTime(5000);
    assertThat(countDurableMachines()).isEqualTo(1);

    ReplicaCheck check = runCheck();
    assertThat(countDurableMachines()).isEqualTo(2);
    assertThat(check.damagedReplicaCount()).isEqualTo(1);
    assertThat(check.underReplicatedJobIds()).isEmpty();
  }

  private int countDurableMachines() {
    assertThat(getEntry().isFinished()).isFalse();
    return block.countMachines(replica -> replica.isIntact() && replica.durable);
  }
}
