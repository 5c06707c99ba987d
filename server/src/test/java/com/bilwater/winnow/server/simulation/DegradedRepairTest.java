package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A result loses a holder while the only other machine is degraded. */
class DegradedRepairTest extends ScriptedScenario {
  private SimulatedWorker degradedWorker;

  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISK", "SLOW_LINK", "LOSSY_LINK"})
  void restoresThreeReplicas(WorkerFault fault) {
    publishResult(fault, 1_000_000);
    destroyHolder();

    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @Test
  void copiesToADegradedMachineIfTheHealthyOneIsFull() {
    publishResult(WorkerFault.SLOW_DISK, 1_000_000);
    SimulatedWorker holder = cluster.getWorker("worker-0");
    holder.killProcess();
    holder.disk.restoreSnapshot(List.of());
    holder.disk.fullFaultCount++;
    cluster.restartWorker(holder);
    loop.advanceTime(120_000);

    assertThat(listStates()).containsExactly("UP", "DEGRADED", "UP", "UP");
    assertThat(getEntry().getResult().holderIds()).doesNotContain("worker-0");
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISK", "DISK_ERRORS", "HUNG_DISK", "TRICKLING_LINK"})
  void addsTheThirdReplicaAfterTheMachineRecovers(WorkerFault fault) {
    publishResult(fault, 1_000_000);
    destroyHolder();
    degradedWorker.health.removeFaults();
    assertJobSucceeds();

    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @Test
  void checkInterruptsSlowCopiesWhichThenResume() {
    publishResult(WorkerFault.SLOW_LINK, 50_000_000);
    faults.destroyWorker(cluster.getWorker("worker-0"));
    waitUntil("several blocks are copied", () -> countDegradedReplicas() > 1);

    assertThat(runCheck().underReplicatedJobIds()).hasSize(1);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(2);
    assertThat(getEntry().getResult().holderIds()).contains("worker-1");

    loop.advanceTime(900_000);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @Test
  void drainAndCheckFinishWhileEveryCopyTimesOut() {
    publishResult(WorkerFault.TRICKLING_LINK, 10_000_000);
    faults.setWorkerMode(cluster.getWorker("worker-0"), WorkerEntry.Mode.DRAINING);
    waitUntil("the worker is drained", () -> listStates().contains("DRAINED"));

    assertThat(sentMessages)
        .filteredOn(sent -> sent.target().equals(degradedWorker.address))
        .anyMatch(sent -> sent.message() instanceof BlockMessage.StoreBlock);
    assertThat(runCheck().underReplicatedJobIds()).hasSize(1);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(2);
  }

  private void publishResult(WorkerFault fault, long rowCount) {
    startCluster(4, 1, LARGE_DISK_BYTES);
    loop.advanceTime(5_000);
    degradedWorker = cluster.getWorker("worker-1");
    fault.injectInto(degradedWorker.health);
    loop.advanceTime(20_000);
    submitJob(new JobShape(1, 3, 3, 100, false, 8), rowCount, 1);
    waitForAcceptance();
    waitUntil("the result is published", () -> getEntry().getResult() != null);
    assertThat(countDegradedReplicas()).isZero();
  }

  private void destroyHolder() {
    faults.destroyWorker(cluster.getWorker("worker-0"));
    loop.advanceTime(120_000);
    assertThat(listStates()).containsExactly("DOWN", "DEGRADED", "UP", "UP");
  }

  private long countDegradedReplicas() {
    return job.essentialBlocks.stream()
        .filter(block -> getHolders(block).contains(degradedWorker))
        .count();
  }

  private List<String> listStates() {
    return cluster.coordinator.leader.getFleet().listWorkers().stream()
        .map(node -> node.state())
        .toList();
  }
}
