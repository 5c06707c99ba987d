package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A result on three machines that are up, of which one is degraded. */
class DegradedPublicationTest extends ScriptedScenario {
  private SimulatedWorker degradedWorker;

  @BeforeEach
  void startThreeMachines() {
    startCluster(3, 1, LARGE_DISK_BYTES);
    loop.advanceTime(5_000);
    degradedWorker = cluster.getWorker("worker-1");
  }

  /** A summary of 100,000 bytes makes the manifests blocks, which have three replicas too. */
  @ParameterizedTest
  @CsvSource({
    "SLOW_DISK, 1000000, 8",
    "SLOW_DISK, 1000000, 100000",
    "SLOW_LINK, 1000000, 8",
    "SLOW_LINK, 4000000, 8",
    "LOSSY_LINK, 1000000, 8"
  })
  void publishesThreeReplicas(WorkerFault fault, long rowCount, int summaryBytes) {
    fault.injectInto(degradedWorker.health);
    publishResult(rowCount, summaryBytes);

    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }

  @Test
  void publishesThreeReplicasIfAProbeIsLongButEachOfItsCallsReturns() {
    WorkerFault.SLOW_DISK.injectInto(degradedWorker.health);
    degradedWorker.health.probeCallCount = 18;
    publishResult(1_000_000, 8);

    assertThat(degradedWorker.health.createReport().disk().probeMillis()).isGreaterThan(20_000);
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(3);
  }

  @Test
  void keepsTheResultWhenBothHealthyMachinesLoseTheirDisks() {
    WorkerFault.SLOW_DISK.injectInto(degradedWorker.health);
    publishResult(1_000_000, 8);
    // After a minute the leader tries to move the replicas off a degraded worker.
    loop.advanceTime(120_000);
    faults.injectFault(FaultInjector.Fault.EMPTY_DISK, cluster.getWorker("worker-0"), 1000);
    faults.injectFault(FaultInjector.Fault.EMPTY_DISK, cluster.getWorker("worker-2"), 1000);

    waitUntil("the result is repaired", () -> haveReplicaCount(job.essentialBlocks, 3));
    assertJobSucceeds();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK_ERRORS", "HUNG_DISK", "TRICKLING_LINK"})
  void treatsAMachineThatStoresNothingAsDown(WorkerFault fault) {
    fault.injectInto(degradedWorker.health);
    publishResult(1_000_000, 8);

    assertThirdReplicaFollows(degradedWorker.health::removeFaults);
  }

  @Test
  void treatsAMachineThatOnlyTheLeaderReachesAsDown() {
    cluster.network.partitions.add(
        new SimulatedNetwork.Partition(
            Set.of("worker-0", "worker-2"), Set.of(degradedWorker.address)));
    publishResult(1_000_000, 8);

    assertThat(sentMessages)
        .filteredOn(sent -> sent.target().equals(degradedWorker.address))
        .noneMatch(sent -> sent.message() instanceof BlockMessage.StoreBlock);
    assertThirdReplicaFollows(cluster.network.partitions::clear);
  }

  private void publishResult(long rowCount, int summaryBytes) {
    loop.advanceTime(20_000);
    assertOneWorkerIsDegraded();
    submitJob(new JobShape(1, 3, 3, 100, false, summaryBytes), rowCount, 1);
    waitForAcceptance();
    waitUntil("the job has finished", () -> getEntry().isFinished());

    assertThat(getEntry().getState()).isEqualTo(JobState.SUCCEEDED);
    assertOneWorkerIsDegraded();
    assertThat(findWorkers(TaskWork.class)).isNotEmpty().doesNotContain(degradedWorker.address);
  }

  private void assertOneWorkerIsDegraded() {
    assertThat(cluster.coordinator.leader.getFleet().listWorkers())
        .extracting(node -> node.state())
        .containsExactly("UP", "DEGRADED", "UP");
  }

  private void assertThirdReplicaFollows(Runnable recovery) {
    assertThat(getEntry().getResult().minReplicaCount()).isEqualTo(2);
    recovery.run();
    assertJobSucceeds();
    assertThat(haveReplicaCount(job.essentialBlocks, 3)).isTrue();
  }
}
